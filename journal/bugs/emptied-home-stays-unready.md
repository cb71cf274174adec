# A home behind a broken link never got its lane back

**How it showed.** In seed 4504223 of 8482ce9b, an emptied node had caught up, but still did not lead its lane 26 s later.

**Found by.** The simulation.

**Cause.** The empty disk had no part in it. The link between the home and the leader was broken. Both searched for a detour at once, and each took the other's proxy. The paths were asymmetric, so a trip out by one proxy and back by the other took 629 ms where 322 ms were expected. A home may lag by only 300 ms.

**Fix.** If the two ends use different proxies, the higher number pings through the lower's, and takes it if that answers.

**Test.** `ForwardingNetworkTest.endsThatHaveTakenDifferentProxiesAgreeOnOne`.
