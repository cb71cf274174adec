# A list of events failed where cold history met local history

**Found by** seed 930233 of `simulate --cold --disasters`: a node reported damage that nothing had done, and rebuilt a partition. No answer was wrong.

**Cause.** A block has one window's record, and stands for the empty windows before it. Owners end their files at different places, so a node's cold stretch can end within a block of the store.
A read that began in the empty part got the store's record, and then looked for its pages in the node's own file. Owners lay pages out differently, so the checksum failed.

**Fix.** `HistoryReader` cuts such a block at the end of the cold stretch. `ColdSyncTest` covers it.
