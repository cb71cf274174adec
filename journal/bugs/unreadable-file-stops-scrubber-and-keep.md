# One unreadable chunk stopped all scrubbing, and `keep` in its lane

**How it showed.** While one chunk could not be opened, damage to another lane was never found, and `keep` deleted nothing more of the first lane.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The scrubber could step over a block only after it had read the file's index, so its pass never ended. `Catalog.expire` read the oldest chunk's index before it removed anything,
and a series tried only its first chore, however often that failed.

**Fix.** The scrubber steps over a file by the range in its name. A file whose end can't be read expires with a later one. A chore that fails is followed by the next.
The file itself is [replaced](whole-though-a-chunk-is-unreadable.md). That also mends a file with both a flipped byte and a bad sector, which held up all later mending of its series.

**Tests.** `HarmedHistoryTest.aChunkThatCannotBeOpenedDoesNotStopKeep` fails without the fix. `ScrubberTest.aFileThatCannotBeOpenedStopsNeitherTheScrubberNorKeep` covers both halves.

**Cost.** Nothing.
