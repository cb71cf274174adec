# A slow leader handed its lane over too soon

**How it showed.** Two of a lane's three disks were slow. Finals stalled for 3.6 s while the lane's new leader was elected three times.

**Found by.** `ImpairedFinalsTest`, after [a change to readers](../subscribers-and-stand-ins.md) had shifted its timing. Seven other seeds did not show it.

**Cause.** The impaired leader replaced the other slow holder, and handed over as soon as the change was over in its own memory. Only what is saved is passed on, so the successor still needed the slow holders.

**Fix.** It waits until a quorum has saved the new holders (`LaneLeader.othersWouldDoBetter`). That seed's slowest window now takes 1.1 s.

**Test.** `ImpairedFinalsTest.finalsAreSoonBackAtTheirHealthyTime`, unchanged. No test aims at that moment.
