# Entries whose loss was accepted came back from an old `*.damaged` file

**How it showed.** By reading, and then in a test of one copy. A holder had once set a segment aside. It dropped entries for an accepted loss, and was restarted before the new leader's first entry had reached it.
The start appended the dropped entries again. After a rollback the lane may have others with the same numbers and terms, which replication would take for equal.

**Found by.** Not recorded. It is among [the suspects](../suspects/disks.md).

**Cause.** A start takes back what any set-aside segment has beyond the log's end, and nothing said that those entries had been given up.

**Fix.** A copy that drops entries saves, in the same record as the new membership, the term at which the lane resumes. Set-aside logs that end in an earlier term are no longer used, and their files stay.
A survivor that keeps its entries saves no such term, so it still takes back what damage has cost it.

**Test.** `LaneReplicaTest.whatWasSetAsideDoesNotComeBackOnceItsLossIsAccepted`.

**Cost.** The folder's format changes.
