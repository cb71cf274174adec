# A leader whose disk hung delayed finals, or kept its lane

**How it showed.** In seed 4501455 of 8482ce9b, one of five holders paused and the leader's disk hung. A window took 2.3 s. In seed 4508051, a node still led a lane 9 s into a hang.

**Found by.** The simulation.

**Cause.** There were two. In the first seed, a follower that the quorum now needed was nine entries behind. Those had left the leader's cache, so it waited for the hung disk. We had guessed the lane that the node had just taken over, but the trace showed its own.
In the second, a stalled node only stopped listening, and left it to its time limits to end its lead. Elections had stretched those to 12 s.

**Fix.** A follower skips to the committed entry if its next has not been read in 300 ms. A leader steps down as soon as its disk counts as stalled.

**Test.** In `DiskTroubleTest`: `aFollowerThatLagsDoesNotWaitForTheLeadersHungDisk` and `aLeaderWhoseDiskHangsStepsAsideHoweverPatientElectionsHaveMadeIt`.
