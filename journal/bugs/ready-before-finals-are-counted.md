# A restarted node said `ready` and `whole` while it counted a final again, for minutes

**How it showed.** In clause 124, one node gave the final of 92 million events with one stamp, and was stopped and started. It said `ready` and `whole`, with nobody in `held_back_by` and its
frontier 17 minutes behind. That final was a 503 for about 7 minutes, and then came again, exact. This broke P81, and with it `/readyz` and `whole`, which build on `ready`. It broke P42 for that time. Nothing was lost or wrong.

**Found by.** [The promise check](../promise-check.md#what-failed), clause 124.

**Cause.** A final is given before it is stored, and the stop came in between: the log of each start shows the feeds at that window's start. So its events were replayed and counted again, as designed. But:

1. The replay stood still at one frontier and filled the memory, which looks like a stall, so a preview was opened. Its feeds start at the present, and caught up at once. That counted as the group having caught up.
2. Even without a preview, `ready` asked only whether the events had been delivered, and not whether they had been counted.
3. `WindowJoin` read every page in reach again for each slice of authorizations, to look for signals, though its first round had found none.

A final that is stored is refused too while a start reads the ids back. But the node is not `ready` then.

**Fix.** A group notes the frontier when it catches up, and if only its preview has, the cluster's frontier. The node is not `ready`, and so not `whole`, until its shards have counted that far.
A stall of the whole cluster does not keep it from that, and later windows don't end it. The join's later slices read only the pages in which its first round found a signal, and are left out if there are none.

**Test.** Two cases of `ReadinessTest`, and `SlicedCountTest.pagesWithoutSignalsAreNotReadAgainForEachSlice`. Each failed without its fix. Clause 124 then held, unchanged and with the same seed, in about 5 minutes in all.

**Cost.** A node is `ready` later, by the time that it takes to count its backlog, and one report of its shards. No format changed.

**A fault in that fix.** In a stall, other owners may have got further than the lane's last holder can bring a replay. Owners that started then, short of memory, waited to reach that frontier, and were not `ready` for as long as the stall lasted.
It showed in a simulated cluster of nine, whose last holder lacked a quarter of a second. Now a group whose frontier a lane has kept still for 5 seconds owes nothing beyond it.
`ReplayStallsTest.ownersThatStartInAStallWithLittleMemoryAreReadyThoughOthersGotFurther` failed without that, and `ReadinessTest` has a case too.

**Limits.** If most pages of such a window have a signal, its time still grows with the square, as [archives.md](../../docs/internals/storage.md#history-files) says.
The wait ends at the frontier, so it does not cover a window that closed within about `max_uncertainty` of where a hold or a stall keeps that frontier.
Nor does it cover what lies beyond a frontier at which a lane or a silent relay has kept the node for 5 seconds.
What a node tells other owners, and its `owner_caught_up`, still mean only that it answers.
