# A clock that stepped back a little left a lane without events standing for 100 ms

**How it showed.** At ab7be240, seed 0 of `PlannedRestartTest` added 56 ms to one window's pairs, and the limit is 50. The windows around it had 24.
This is that run: `simulate --calm --restart --nodes 12 --clocks everyday --seeds 0 --verbose`.

**Found by.** The simulator, seed 0 of `PlannedRestartTest`.

**Cause.** Six seconds after virginia-0 had stopped, the narrowed `earliest` of london-0 went back by 17 ms, as it does when a witness's samples expire.
That node led the stopped node's lane. `LaneWriter` woke for the step at 55 ms after the window's end, found that it could promise nothing new, took that for a hold,
and slept for a heartbeat. Events woke the node's own lane again, but the other has none. It went from 40 ms straight to 138, and all hubs' pairs waited for it.

The cause is old, and costs only if the step back comes while finals wait. Our first guesses were the hubs' relays, the slow start and the subscriber's choice of owner.
But all three hubs missed the same steps, and a log of each lane's entries showed the gap.

**Fix.** A frontier counts as moving also if the wanted one has changed since the last entry. The writer then wakes when it will reach the first step beyond what is promised.
That covers a new leader whose clock is behind the last one's, too. Under a hold the wanted frontier stands still, so a held lane writes only heartbeats, as before.

**Test.** `LaneWriterTest`. `PlannedRestartTest` is unchanged.
