# One unreadable file of a lane keeps its node from starting

Open.

**How it shows.** If `coverage`, `synced` or the `*.open` file in a folder `history/lane-N` can't be read, as on a bad sector, every start fails with exit code 75, though the other holders have all that the file had.
Once an operator has deleted the file, the node starts and becomes `whole`.

**Cause.** A start reads those files to open the lane. A failed read is no proof of damage, so it is passed on and ends the start. Nothing notices that it fails every time.

**What was tried.** Such a start is now [tried again](bug-unreadable-lane-file-ends-start-for-good.md), which helps if the error passes, and a closed file that stays unreadable [is replaced](bug-whole-though-a-chunk-is-unreadable.md).
Setting these three aside at a start was not tried.

**Test.** `HarmedHistoryTest.aNodeStartsThoughOneFileOfALaneCannotBeRead`, an expected failure for each of the three.
