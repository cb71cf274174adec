# A data folder that was deleted during an audit ended it

**How it showed.** If a removed node's folder went between the audit's look for folders and its reading of their journals, it stopped with "lanes/cluster is missing or damaged", and no report.

**Found by.** Not recorded. It is among [the suspects](../suspects/audit.md).

**Cause.** A folder that had just been found was expected to be there still, and its missing files counted as damage.

**Fix.** A journal that can't be opened is a finding, and the audit goes on. What is missing or unreadable in a folder is not held against the cluster if that folder has neither logs nor history left at the end.
Differences count in any case, and so does what no other folder has.

**Test.** `DeletedMeanwhileTest` takes away a folder, its `lanes/cluster` or its history, before each of the audit's calls to it in turn.
`SlowAuditTest.aFolderThatIsHarmedAfterItWasFoundIsNotPassedOver` has the harm that is still found.

**Cost.** Nothing.
