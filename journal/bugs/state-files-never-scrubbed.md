# Damage to a small state file was never found while its node ran

**How it showed.** By reading, and then in a test. A file such as `members/layout` or `members/lost-history` that was damaged, deleted or unreadable stayed so until its value changed or the node started again.
The node said `whole` meanwhile, so the file could be lost on one node after another.

**Found by.** Not recorded. It is among [the suspects](../suspects/disks.md).

**Cause.** Only a start read those files.

**Fix.** Each `StateSaver` reads its file at the start and then every 10 s. If it is not what was last written or first found, or three reads in a row fail, that content is written again.
`lanes/cluster` and a series' `coverage` have no saver. A start makes both anew, from its settings and from the files.

**Test.** `StateFileTest.aFileThatIsHarmedIsWrittenAgain`.

**Cost.** Five small reads every 10 s on each node.
