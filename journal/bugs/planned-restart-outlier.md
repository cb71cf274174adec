# A planned stop just before a final made that final late

**How it showed.** At 956af3c0, seed 11 of `PlannedRestartTest.underLoadAStoppingOwnerGivesFinalsWhileItsStandInCatchesUp` failed:
the stop added 64.6 ms to the slowest totals, and the limit is 50. This is that run:
`simulate --calm --clocks everyday --nodes 12 --seeds 11 --load 5000 --fault SHUTDOWN --for 5 --set horizon=4s --explain 1`.

**Found by.** The simulator, seed 11 of `PlannedRestartTest`.

**Cause.** A stopping node goes on answering for 1.9 s, but with its `GOODBYE` the server at once ended the asks that binary clients had open.
The client had to hear of that and ask again through another node, which takes a round trip. In this run tokyo-1 was told to stop
193 ms after a window's end, and computed that window at 200 ms, when the ask for it was gone.
The totals came from the second owner, in Virginia, at 303 ms instead of 238. So only a stop in the last moments before a final costs much.

The cause is old. Seed 11 draws the moment of the stop after the warm-up: 498 ms at b356b388, which is harmless, and 193 at 956af3c0 and eeee1d93.
We also set it by hand:

| Code | Stop, ms after the window's end | That window's totals, ms (238 in calm) |
|---|---|---|
| 956af3c0 | 110, 150, 193, 205 | 239, 267, 303, 238 |
| b356b388 | 193 | 303 |
| eeee1d93 | 193 | 302 |
| With the fix | 193 | 237 |

**Fix.** The node still says goodbye at once, but leaves open asks alone for those 1.9 s (`GracefulShutdown.ANSWERING_MICROS`),
and only then ends what is left. The simulation has no server, and its stand-in for this part, in `SimulatedCluster`, changed in the same way.
With seeds 1 to 12 of the run above, a stop now adds 3.5 ms on average and 19 at most.

**Test.** `BackPressureTest.aGoodbyeLeavesOpenAsksToBeAnsweredWhileTheNodeStillAnswers`, which fails without the fix.
`PlannedRestartTest` is unchanged, and passes. It meets this case only if its seed happens to draw such a moment.

**Cost.** No format changes. A subscriber now learns that the owner is going only when that stops answering, and looks for the stand-in then.
That cost nothing that we could see at 12 nodes. We have not measured it at 48, or on machines. HTTP reads through the stopping node still end at once.

**More seeds.** With seeds 13 to 72, a stop added 13 ms on average, and over 50 ms in three: 65, 63 and 51. Those have another cause. For two windows a far stand-in did a relay's work, and its batches came 80 to 120 ms later.
No answer was wrong. So the aim of 50 ms is missed by about one stop in twenty under load, and that was left.
