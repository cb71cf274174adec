# A node had not shown its logs whole 30 s after all faults had ended

**How it showed.** In a simulated run of 55 s, a node was emptied near the end. It became ready, but had not copied its lanes' history within the 30 s that the check waited.

**Found by.** The simulator, seed 13101937 at 926ea8bf.

**Cause.** The check asked for what the seed had made impossible. A copier has one request under way, and the seed had cut a reply from 1 MB to 4,649 bytes, which held 17 entries.
A log of every reply for one lane showed steady copying, at 166 ms for each round trip to its source. That lane lacked 2,673 entries at 57 s, and 178 at 84 s.

**Fix.** In the check (`RecoveryCheck.awaitWholeLogs`). The limit is still 30 s. A seed with shrunken replies may overrun it, 3 s at a time, but only while the number of missing entries reaches a new low each time.
So a copy that stops or goes round in circles still fails, and seeds with the real size have no more time than before.

Three other ways were not taken. A higher limit for all would hide slow recoveries, and a longer run would overrun that too. Giving replies their real size once the faults end would hide a copier that
is stuck on a block larger than a reply. Several requests at once would complicate the copier for a size that no real node has.

**Test.** `SlowCopyTest` empties a node after two minutes of tiny files. With real replies it is whole within 5 s. With tiny ones it takes over 30 s, and passes. If the copy is stopped halfway, the check fails.
