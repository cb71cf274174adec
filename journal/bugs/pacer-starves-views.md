# Views that were behind were starved by pauses that they did not cause

**Found by.** A developer who tried [the suspects about views](../suspects/views.md). Nothing was lost or wrong, but alerts came late.

**How it showed.** One real node with 20 views and 10,000 events a second was stopped for 25 ms in about every 100. The views' lag fell only from 50 to 28 s in a minute, with most cores idle. Without the stops it was gone in 15 s.

**Cause.** `ViewPacer` halved the share of late views whenever the node's loop was over 10 ms late, for whatever reason. A look that is on time gives back only a hundredth. So the share stayed near its least, a quarter of a core.

**Fix.** The cut follows from how busy the late loop was: running, waiting for a core, or paused by the collector. Up to a third of the time costs nothing, and all of the time takes the share to its least.
Where the kernel does not tell the wait for a core, the loop is taken to wait half of the time, which is much as before.

**What was tried.** The table is for a restarted node on three cores, with the same load and stops, and 20 views with two distinct counts each. The lag was 50 to 60 s at first.

| Rule for a late loop | Lag after 40 s | After 55 s |
|---|---|---|
| Halve | 63 s | 70 s |
| Cut by the part of the time spent waiting or paused | 45 s and 24 s, in two runs | |
| **Cut only by what exceeds a third** | 18 s and 19 s, in two runs | 10 s, and falling |

The second rule left about 40% of the share, since even on cores that were half idle the loop waited for a tenth of the time. An earlier attempt halved only if the loop had been busy for 10 ms, and gained nothing.

**Test.** `ViewPacerTest.lateViewsKeepTheirShareThroughPausesThatAreNotTheirDoing`. It measures the share, not the lag.

**Cost.** While views work, the node's loop reads one small file of the kernel's ten times a second.
