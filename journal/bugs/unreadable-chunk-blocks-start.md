# A closed chunk that could not be read kept its node from starting

**How it showed.** A lane's `coverage` was missing, or its journal lagged behind its chunks, and the disk refused to read one closed chunk. Every start failed with exit code 75, though the other holders had all that the chunk had.

**Found by.** Not recorded. It was left after the fix of [unreadable-lane-file-blocks-start](unreadable-lane-file-blocks-start.md).

**Cause.** Such a start reads closed chunks. A failed read is no proof of damage, so it ended the start.
[The search for bad sectors](unreadable-lane-file-blocks-start.md) that follows left closed chunks out, since it would have had to read all history.

**Fix.** The failed start notes where in each lane a read was refused. If the next start is refused that chunk 16 times in a row, it sets it aside as `*.unreadable`, as a running node would.
So the node is not `whole` before it has those entries again, and goes on trying the file, which may be the last copy. The two nearest chunks are read too, and count towards the limit of two files, beyond which nothing is changed.

A copy with garbage in it, as for the other files, was not chosen: the node would be `whole` until the scrubber came to it, and nothing would read the original again.

**Test.** In `HarmedHistoryTest`, `aNodeStartsThoughAClosedChunkThatItReadsCannotBeRead` and the six that follow it. Five of the seven fail without the fix, and two show what must not be set aside.

**Cost.** A start after such a failure reads up to three chunks of each such lane, lists that lane's files, and reads the journal once more for each chunk that it would set aside. `mending/` has empty files with new names.

**What is left.** If the journal does not reach the chunk's end either, and no later entry can be read, the chunk alone shows how far the lane has got. The node then stays down on purpose, and logs why.
So it may if the lane's `coverage` is missing and its journal is behind as well, since it can't look for a later entry then.
On three real processes under load, a node without its journal and open chunks, whose closed chunk gave EIO, stayed down through four starts and said why. It became whole on an empty disk, and every node's finals matched the receipts.
