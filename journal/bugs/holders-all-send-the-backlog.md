# After a long cut, all of a lane's holders sent a relay the same backlog

**How it showed.** A node came back from a cut of 40 s, and the cluster read 2.12 times as much from the lanes as in calm, against a limit of 2. Over 16 seeds it was 1.59 to 2.14. No answer was wrong.

**Found by.** `FeedRoutingTest.aRelayThatWasCutOffDoesNotReadWhatItsOwnersNoLongerNeed`, once other changes had shifted its times.

**Cause.** The node's new relays asked one holder for their backlog of 3 s. Its first mark said that the lane had other holders by now, and on such news a relay asks all of them at once,
from where it stands. If the backlog had not come by then, each holder sent all of it. Whether it had was luck.

**Fix.** The relay asks the others only once a holder has sent all that it has. The 16 seeds now read 1.59 to 1.69 times the calm.

**Test.** `FeedRoutingTest.holdersThatHaveChangedDoNotAllSendARelayItsBacklog`. The test that found it is unchanged.

**Cost.** When holders change, the others may be asked one batch later.
