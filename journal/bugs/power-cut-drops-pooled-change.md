# A power cut after an accepted loss dropped a change of members, on some nodes or on all

**How it showed.** An add was saved in the lost tail of a lane, and passed to all nodes before the lane was forced. A hold kept it from being judged, and the power failed.
No node accepted it afterwards. With the logs of changes alone, where one node had judged it before the cut, that node's list then differed from the others'.

**Found by.** Not recorded. It was left after the fix of [accept-loss-splits-members](accept-loss-splits-members.md).

**Cause.** Such a proposal is in no lane any more, and was only in memory.

**Fix.** `members/layout` also has the pooled proposals that are undecided. A node counts as sharing them only once they, and all changes that it has accepted, are on its disk.

**Tests.** `PooledProposalsTest`, and `MembersAfterLossTest.aChangeInTheLostTailOutlivesAPowerCutBeforeItIsJudged`.

**Cost.** Data folders have format 6. If a change is undecided, a forced change waits for one small write on every member that was not named, and so for a full disk.
