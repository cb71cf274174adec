# Behind a longer route, a node never got its lane back

**Found by.** The simulator's rule that refusals end within 30 s of any lasting change of delay.

**How it showed.** One node of six had its round trips lengthened by about 300 ms, and another holder took its lane. The node was well again by its own judgement, and held the lane, but refused all events as `unavailable` until the run ended.

**Cause.** A leader gives a lane back to a home that answers within the cluster file's round trip and 300 ms, of which a heartbeat may use 100. That baseline never changed.

**Fix.** The leader adds what [the estimator of delay](../one-estimator-of-delay.md) has found the route to have grown by, up to 300 ms.

**Cost.** Such a lane is led from behind the longer route, so finals wait for that route.

**Test.** `LongerRouteTest.aNodeBehindALongerRouteGetsItsLaneBack`.
