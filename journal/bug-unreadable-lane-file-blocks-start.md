# One unreadable file of a lane kept its node from starting

**How it showed.** If `coverage`, `synced` or the `*.open` file in a folder `history/lane-N` could not be read, as on a bad sector, every start failed with exit code 75, though the other holders had all that the file had.
So it did with the journal, its mark, `members/lanes` and `progress/stored`.

**Cause.** A failed read is no proof of damage, so it was passed on and ended the start. [Such a start is tried again](bug-unreadable-lane-file-ends-start-for-good.md), but nothing noticed that it failed every time.

**Fix.** A start that fails leaves a note, and the next one reads all those files first (`BadSectors`). A file with a sector that fails 16 times in a row is replaced by a copy with garbage in that place.
That is damage, which each of these files already survives, so no reader needs a new case. Every byte that can be read is in the copy, and the original is kept as `*.bad`.
The copy is synced before the original is moved, and a start finishes a move that a power cut has interrupted. A cluster of one has no other copy, and leaves its files alone.

**Test.** In `HarmedHistoryTest`, `aNodeStartsThoughOneFileOfALaneCannotBeRead` and `aNodeStartsThoughASmallFileCannotBeRead`, and `JournalDamageTest.theLastReceiptOutlivesAnUnreadableSectorWhereverThePowerFails`.

**Cost.** A start after a failed one reads those files once more, and needs room for a copy if it finds a bad sector. An error that lasts through two starts, on a disk that takes writes, counts as damage.

**What is left.** The server reads `lanes/cluster` and `members/layout` before it opens the engine, so they are not covered. Nor is a closed chunk, which a start reads only if `coverage` or the journal lags behind it.
The message says why the start failed, and deleting the file ends it.
