# A read error that passed left garbage in the place of sound files

**How it showed.** In a simulated story, three disks took writes, but for three starts refused to read their journals, or nearly all of their files. The error then passed.
Each node had replaced those files by garbage, and gave no final for a saved event. The sound bytes were only in `*.bad`, which nothing reads.
If a file was replaced twice, the second `*.bad` took the place of the first, and those bytes were gone.

**Found by.** Not recorded. It came with the fix of [unreadable-lane-file-blocks-start](unreadable-lane-file-blocks-start.md).

**Cause.** [The fix for bad sectors](unreadable-lane-file-blocks-start.md) judged each sector alone, however many failed, and always used the same name for the original.

**Fix.** A start first examines all the files. It changes nothing if more than two have sectors that are refused, or if a file in `lanes/` has more than four. It then fails as before, and logs their names.
A copy is given up if a sector fails that could be read a moment before. An original gets a name that is not in use.

**Test.** In `JournalDamageTest`, `aReadErrorThatPassesAfterSomeStartsOfAllNodesLosesNothing` and `aSecondBadSectorDoesNotReplaceTheOriginalThatWasKept`. Both fail without the fix.

**Cost.** A node with that much lasting harm to the files that a start reads stays down until its disk is replaced.

**What is left.** A passing error in only a few sectors still counts as damage, and the originals stay as `*.bad`.
