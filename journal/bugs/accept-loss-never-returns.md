# `--gone --accept-loss` never returned if all three holders came back empty

**How it showed.** The three holders of a lane were emptied, started and named. The lanes were forced, finals flowed and every node became whole, but the command
went on printing "Waiting for finals to resume", and went on accepting losses.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The lane's forcer was a spare node, and no voter once the usual holders were back. Such a node hears nothing of the lane, and called it at risk whenever all of
its voters were named.

**Fix.** A node that is no voter leaves the verdict to the voters, if the survey that it has just made shows one that has entries of the lane (`ForcedChange.risksLossWithout`).

**Test.** `MembersAfterLossTest.aLaneWhoseHoldersAllCameBackEmptyIsNoLongerAtRiskOnceItRuns`.

**Cost.** Nothing.
