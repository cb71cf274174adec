# Counting once

**Superseded in part** by [owner-on-columns.md](owner-on-columns.md), which has today's table of ids, pages and ways out of memory.

**Problem.** Ids must be remembered exactly for two horizons: 15 million for each partition of a six-node
cluster at full load. Copies come in any order, and one that comes later may be the one that counts.

**The rule, restated.** A copy is dropped if *any* other precedes it by two horizons or less. That is the
same as the contract's chain, but it is about two copies at a time, and more copies can only drop more. So
`Deduplicator` holds each new copy against those before it, in any order, and a comparison that needs the disk can
come later: the copy is withheld, and the shard's frontier waits for it.

**The table.** One 64-bit slot for each copy: 32 bits of fingerprint, and a locator of the real bytes in
memory or in the archive. A match is always checked against them. It takes 15 bytes an id (225 MB for 15
million, 705 MB for the hot merchant's 47 million). There are 512 tables, each rebuilt without its expired
slots when it fills, so after warm-up the longest delivery of 4 ms of events took 1 to 12 ms.

| `OwnerBenchmark 250000 40 100 0` | CPU ns to take one event | load average on 32 cores |
|---|---|---|
| first version | 655 to 807, under a profiler | 64 |
| keys compared as two words; the reads of 64 events overlapped; no object for a table | 500 to 590, under a profiler | 112 |
| tables grow towards the size that the rate implies | 297 to 410 | 159 |

The machine was crowded and the conditions differ, so these show a direction and no more. The aim of 200 ns
for taking and counting together has not been shown.

**Wrong guesses.**
- We expected hashing and parsing to matter. In the first profile, comparing a key's bytes (two dependent
  cache misses) was 17% of the time, reaching the id table 15%, and hashing 3%.
- We took repeats to be rare, and let them allocate. In an overloaded cluster producers resend nearly
  everything, and that path then led the owners' profile. A plain resend now allocates nothing.

**An id that is sent for ever** would cost more with each copy. A copy between two others that are within
two horizons of each other can drop nothing that they don't, so it is forgotten.
