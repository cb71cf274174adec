# A deletion that waited for the disk lost history that its node needed again

**How it showed.** By reading, and then in a test of `history` alone. Three former holders had decided to delete a lane that took no more entries, and those jobs waited for their disks. The three became its holders again and
vouched for their files, so the other three freed theirs. The waiting deletions then ran, and 40 of 45 entries were on no disk.

**Found by.** The independent review of b356b388, in its list of suspects, from reading. It expected no loss.

**Cause.** Only an owner cancels a deletion when it takes a series on again. A lane's was cancelled only if the lane had gained an entry.

**Fix.** From the decision to delete until that job has ended, all that the series has counts as doubtful. No node frees a copy on such a word, and the node is not `whole`. What it then deletes, it fetches again.

**Test.** `HistoryTest.nobodyCountsOnFilesWhoseDeletionWaitsForTheDisk`.

**Cost.** Nothing.
