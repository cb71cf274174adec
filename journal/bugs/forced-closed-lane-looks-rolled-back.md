# A removed node's lane was stopped as having gone back, just after it had been forced

**How it showed.** All holders of a removed node's lane were lost. The best survivor was a former stand-in, which lacked the entry that closed the lane. Finals resumed before that lane had elected a leader.
Its holders then said that it had gone back, and were not ready.

**Found by.** Reading, and then a simulated story.

**Cause.** A node that is elected takes a stored final beyond the lane's frontier as proof of a rollback. But finals don't wait for a lane that has been closed, so they pass the time at which it resumes.

**Fix.** Finals prove nothing about the lane of a node that is leaving or removed, from a forced change until its next entry, which closes it again (`RollbackCheck.mayHaveGivenUpItsEnd`).

**Test.** `MembersAfterLossTest.aRemovedNodesLaneThatBeginsAgainHasNotGoneBack`.

**Cost.** If such a lane goes back to just that moment of an earlier forced change, only the entries that nodes have seen can show it.
