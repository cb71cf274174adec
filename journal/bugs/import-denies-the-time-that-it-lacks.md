# An imported cluster denied the windows that its export had lacked

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** An export was imported with `--lacking ..T`. The command, `status` and look-ups called the time before T incomplete.
But a window before the first record gave 404, "it ended before the cluster first started", and `tail` over such windows exited with 1. The old cluster may have had events there.
Any export whose older history `keep` had removed, or `--from` had cut off, gave the same.

**Cause.** `import` took the first record's time as the cluster's start, and nodes deny empty windows before that.

**Fix.** The start is no later than the first incomplete window.

**Rejected.** Nodes could let `incomplete` win over that 404. But an ordinary restore can call all time since 1970 incomplete, while it still knows the true start.

**Cost.** A history that 0.4.0 has imported keeps its start. One that lacks all time before T no longer gives the hint about microseconds to a reader who asks for a time in seconds.

**Test.** `ImportTest.windowsThatTheExportMayLackEventsOfAreIncomplete` now reads before the first record too.
