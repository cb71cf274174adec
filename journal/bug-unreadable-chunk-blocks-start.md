# A closed chunk that can't be read may keep its node from starting

Open.

**How it shows.** A lane's `coverage` is missing, and the disk refuses to read its oldest closed chunk. Every start fails with exit code 75, though the other holders have all that the chunk had.
Once the chunk has been taken out of the folder, the node starts and becomes `whole`. Nothing is lost.

**Cause.** A start reads closed chunks if `coverage` or the journal lags behind them. A failed read is no proof of damage, so it ends the start.
[The search for bad sectors](bug-unreadable-lane-file-blocks-start.md) that follows leaves closed chunks out, since it would have to read all history.

**What was considered.** No fix was written. The failed start would have to note which chunks it could not read, so that the next examines only those.

**Test.** `HarmedHistoryTest.aNodeStartsThoughAClosedChunkThatItReadsCannotBeRead`, an expected failure.
