# A restart on a full disk forgot damage that a read had found

**Found by.** Reading [an earlier fix](restart-forgets-found-damage.md), and then a test.

**How it showed.** A read found a damaged chunk on a disk without a free block. After a restart the node said `whole`, until the scrubber came to that chunk.

**Cause.** The file `suspect` could not be written. A start deleted the empty `suspect.new` as a leftover.

**Fix.** That file now stays until a write succeeds. A start that finds it is not `whole` until it has tried to read the whole series, and keeps the file until then.

**What is left.** [A disk that can neither make a file nor overwrite one](full-xfs-disk-blocks-a-restart.md), and damage that no read has found. The guarantees count the second as a lost disk.

**Test.** `ScrubberTest.norIfTheDiskHadNoBlockLeftForTheNote`.

**Cost.** After such a start, `whole` waits for the scrubber's first pass over that series.
