# A cache for starts

**The problem.** On real machines a restarted node needed 3 to 11 s before it answered a probe, and then ran cold code under the full load.
