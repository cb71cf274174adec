# A node said `whole` before it had looked for its files

**How it showed.** A node came back without its oldest chunk, and said `whole` within seconds. After the same slip on a second node, and a new third disk, the lane's first entries were on no disk.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A start believed the saved coverage. Only a read showed that a file was missing, and the scrubber comes to the oldest one last: with 1 TB, after three hours.

**Fix.** The scrubber also lists the files against the coverage, which reads none of them, and begins again a second after it has finished. A node is not `whole`, and vouches for nothing
to other nodes, until the first listing has ended. Damage inside a file is still found only by reading it. Assumption 1 now says so, and `history_scrub` in status shows how far the reading has come.

**Tests.** `HarmedHistoryTest.aNodeThatStartsWithoutAChunkIsWholeOnlyOnceItHasItAgain` and `aChunkThatVanishesUnderARunningNodeIsBackWithinSeconds` fail without the fix.

**Cost.** `whole` comes later after a start, by 10 ms and the disk's time for each 16 folders. A running node lists up to 160 folders a second.
