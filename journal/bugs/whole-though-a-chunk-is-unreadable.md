# A node that could not read a chunk said `whole`

**How it showed.** A lane's oldest chunk gave `Input/output error` on one holder, and later on a second. Both went on saying `whole`. The third disk was replaced, and no readable copy was left.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A read that failed was rightly not taken for damage, and was then forgotten. So the range was not in `missing`, was offered to other nodes, and was never fetched again.
A source also threw a whole excerpt away for one failed read.

**Fix.** Every reader tells the catalog what the disk refused. Until the scrubber has read that range, the node is not `whole`, and its inventory calls the range *doubtful*:
nobody frees a copy on its word, and nobody gives the range up. After 20 failures in a row, over 10 s in which the disk answered other calls, the file is renamed and becomes a gap.
Its readable blocks are copied back, and it is deleted only once all of its range has been replaced. [The steps](../../docs/internals/storage.md#damage).

Renaming a fetched copy over the file was the other option. It can't mend a file that has a different bad sector on each node, and needs a second way of copying.

**Tests.** `HarmedHistoryTest.aChunkThatGoesBadOnOneDiskAfterAnotherIsNotLost` fails without the fix. `ScrubberTest` has the details.
The simulation now has the fault `HARMED_HISTORY`, which flips, deletes or spoils a closed file under a running node, and the promise `WHOLE_HAS_ITS_HISTORY`.

**Cost.** A data folder may hold `*.unreadable` files, so its format is now 5. An inventory has one more field. Any failed read of history makes a node not `whole` for about a second.
