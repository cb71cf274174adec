# A waiting node sealed a backup that was copied into its folder, and then gave final zeros

**Found** by asking what happens on new machines whose service runs before the backup arrives. On three real nodes, a final of 1,200 cents became a final 0.

**Cause.** `cp -r` overwrites `lanes/cluster` in place, so the node did not notice it. Within 10 s it renewed the seal, which removed the only sign of the copy.

**Fix.** A node reads its seal before it renews it. If that is another one, and broken, it stops and leaves it there.

**Test.** `CopyToolsTest.aNodeThatWaitsOnAnEmptyFolderDoesNotSealABackupThatIsCopiedIntoIt`.

**The first fix halted too often.** It also stopped a healthy node over whose files its own older backup was copied, which had always mended itself, and
`ReturningDisksTest` failed. Such a node's next seal names a place beyond that backup's end, so it hides nothing, and the node goes on.
A doubt remains for a backup that looks damaged, since a start then ignores that place. One simulated story of it gave no wrong final.
