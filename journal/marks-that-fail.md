# Telling a damaged mark from a torn one

`lanes/synced` shows that a journal was cut short. A start read a mark with a bad checksum as one that a power cut had torn, and so as saying nothing. One flipped bit [hid a lost write](bugs/stale-mark-hides-lost-write.md).
The options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A bad checksum counts as a lost disk | One power cut can tear the marks of all holders, and would then need an operator |
| Two slots that take turns, as in `mark_dir` | A flip in the newer slot brings the older back, which hides the last write just the same. The mark in `mark_dir` had this fault |
| Go by whichever of the two lines is sound | Unsynced writes pile up on the same bytes, so a power cut can spoil both. And without the second line a start knows that it has lost something, but not what |
| Write the mark only when it is synced | After a kill, it would no longer show lost votes and frontiers |
| A second file that alone is synced | Its absence can't be told from a folder of the last release |
| **A second copy in the same file, written only with a sync** | At most one write of it is ever under way, and one tear spoils one line. Each of the four lines covers every receipt, so a mark with no sound line is lost |

The copy lies at byte 2,048: in another sector, but the same page. A receipt waits for one more `pwrite` and one `fstat`, and no more syncs. That time was not measured.
The first copy's bytes are as before, and the last release reads no further, so no format's version rises.
