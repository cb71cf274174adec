# An owner that started a partition again never answered a long read again

**How it showed.** After an overload, a node was whole and gave new finals. But pages of pairs, lists of events and old finals got no answer from it until its next restart.

**Found by.** The simulation, with seed 5200905 at 7481fe0c. About one seed in 800 failed in that way, and the five that we replayed passed with this fix alone. By reading, release 0.2.0 has it too, for fewer kinds of read.

**Cause.** A long read claims memory from a pool that belongs to the node, and gives it back when its job reports. A shard that closes, for example to skip ahead, lets no job report.
`QueryJobs.close` was written for that case, but nothing called it. So the claim stayed, and later ones waited behind it.

**Fix.** Closing a shard's queries closes their jobs. The only other claims, those for snapshots, already ended with the shard.

**Test.** `ClosedShardReadsTest`. Without the fix, 1.7 MB stay claimed.
