# One unreadable file of a lane kept its node from starting

**How it showed.** If `coverage`, `synced` or the `*.open` file in a folder `history/lane-N` could not be read, as on a bad sector, every start failed with exit code 75, though the other holders had all that the file had.
So it did with the journal, its mark, `members/lanes` and `progress/stored`.

**Found by.** Not recorded. It was left after the fix of [unreadable-lane-file-ends-start-for-good](unreadable-lane-file-ends-start-for-good.md).

**Cause.** A failed read is no proof of damage, so it was passed on and ended the start. [Such a start is tried again](unreadable-lane-file-ends-start-for-good.md), but nothing noticed that it failed every time.

**Fix.** A start that fails leaves a note, and the next one reads all those files first (`BadSectors`). A file with a sector that fails 16 times in a row is replaced by a copy with garbage in that place.
That is damage, which each of these files already survives, so no reader needs a new case. Every byte that can be read is in the copy, and the original is kept as `*.bad`.
The copy is synced before the original is moved, and a start finishes a move that a power cut has interrupted. A cluster of one has no other copy, and leaves its files alone.
The server reads `lanes/cluster` and `members/layout` before it opens the engine. If that fails, it locks the folder and does the same, so the third start runs.

**Test.** In `HarmedHistoryTest`, `aNodeStartsThoughOneFileOfALaneCannotBeRead` and `aNodeStartsThoughASmallFileCannotBeRead`, and `JournalDamageTest.theLastReceiptOutlivesAnUnreadableSectorWhereverThePowerFails`.
For the server, `NodeIdentityTest.aFileThatTwoStartsCouldNotReadCountsAsDamaged`.

**Cost.** A start after a failed one reads those files once more, and needs room for a copy if it finds a bad sector. An error that lasts through two starts, on a disk that takes writes, counts as damage, [unless it is widespread](passing-read-error-ruins-files.md).

[A closed chunk](unreadable-chunk-blocks-start.md) is dealt with in another way.
