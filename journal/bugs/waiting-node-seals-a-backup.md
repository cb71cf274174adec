# A waiting node sealed a backup that was copied into its folder, and then gave final zeros

**Found** by asking what happens on new machines whose service runs before the backup arrives. On three real nodes, a final of 1,200 cents became a final 0.

**Cause.** `cp -r` overwrites `lanes/cluster` in place, so the node did not notice it. Within 10 s it renewed the seal, which removed the only sign of the copy.

**Fix.** A node reads its seal before it renews it. If that is another one, and broken, it stops and leaves it there.

**Test.** `CopyToolsTest.aNodeThatWaitsOnAnEmptyFolderDoesNotSealABackupThatIsCopiedIntoIt`.

**The first fix halted too often.** It also stopped a healthy node over whose files its own older backup was copied, which had always mended itself, and
`ReturningDisksTest` failed. Such a node's next seal names a place beyond that backup's end, so it hides nothing, and the node goes on.
That was not enough for a backup that looks damaged, since a start then ignores that place, and the backup's own mark says that little is missing.

**Second fix.** Such a node takes a checkpoint before it renews the seal. Until then any start finds a copy. Afterwards the journal is in a segment that the backup does not have.
Calling every damaged journal that ends before the seal's place a copy was rejected: plain damage on two holders would then need an operator.
The test is `FolderGuardTest.aBackupThatIsCopiedOverARunningNodeTakesNoEntryFromItsNextStart`.
