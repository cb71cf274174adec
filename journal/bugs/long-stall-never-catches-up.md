# After a stall of a minute, finals fell further behind for as long as the load lasted

**Found by.** An independent tester of the system's limits, who traced [long-stall-sheds-events](long-stall-sheds-events.md).

**How it showed.** Six nodes on six cores, with heaps of 1 GB, took 550,000 events a second. Two holders of a lane were dead for 60 s. Two minutes after their restart, finals were 167 s behind. Some runs shed millions of events.

**Cause.** Being behind made everything dearer.

1. The stall's windows lost their totals, and were all counted from the disk at its end.
2. The whole table of ids was spilled. Each new event was then looked for in several filters, which were halved for good, and the runs were merged again and again.
3. A window needed up to three jobs, and each job's result waited behind all events that were queued for the partition. So did each question of a subscriber.
4. An owner reported no wait for up to two minutes, even while it lost ground. Then it reported the whole age of its backlog, and intake was cut to the floor.

**Fix.** Windows are [counted during the stall](../counting-in-a-stall.md), only old ids leave the table, and halved filters come back. Queued events take turns with jobs' results, and a question for finals that exist passes them.
An owner is excused only for what it has gained. A node that has spilled stands in for nobody while two owners are left.

Subscribers are now current 30 s after the restart. All 113 million events had receipts, 58,500 copies were refused in those 30 s and none later, none was shed, and the sums were right.

**What is left.** The aim is 20 s. On those shared cores the stall itself ends 10 s after the restart, and the two nodes that return then take a third of the processor. They [gave finals again only after 75 to 85 s](returning-nodes-catch-up-late.md).

**Cost.** A stall takes more processor time and a fifth more room in `spill/`, which is wasted if late events then come for those windows, as behind a hold. An owner whose backlog does not shrink now slows producers within seconds.

**Tests.** `StallTest.theEndOfTheStallLeavesNothingToCount` and `aNodeThatHasSpilledHasNoRoomToStandInHoweverMuchThatFreed`, `DraftsTest`, `RecentIdsTest`, `OverloadDetectorTest`,
`LiveStreamTurnsTest.finalsThatExistAreReadAheadOfABacklogThatCameBeforeTheQuestion`, and the plants `late-event-misses-a-draft` and `late-verdict-misses-a-draft`.

**A second reading.** Late events, resends, faults in mid-stall and small heaps [gave no wrong answer](../counting-in-a-stall.md#a-second-reading).
