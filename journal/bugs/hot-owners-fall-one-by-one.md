# The owners of a full partition fell one by one, and the last stood still

**How it showed.** On [400 machines](../fleet-with-hubs.md), at 10 million events a second with a fifth on one key, finals fell 17 s behind. The last had not come 30 s after the load.

**Found by.** Reading the three owners' logs, collections and profiles beside the code. The seconds are those of the load, which ended at 125.

| Second | What happened | Cause |
|---|---|---|
| 89 | Singapore's owner threw its state away, and never came back | Intake is steered by the middle one of three owners, so the slowest falls behind. At 15 s it took that for a pause, and began a snapshot. That brings the same events, after a minute of its archive |
| 115 | London's did the same | With one owner out, both others had to wait before intake was cut. So the fastest now steered |
| 115 to 120 | Intake rose to the full rate again | One vote is no majority. **The last owner had no back-pressure at all** |
| 112, 120 | That owner had two full collections, with 3.5 GB live and a limit of 2.4 for its state | Its 512 arrays of ids had grown beyond half of a G1 region, so each took whole regions. The budget did not count that waste |
| 135 to 150 | No final came | **This is inferred**, since the logs end at 131. The state was at its limit, and a table of ids was spilled as a whole. Nothing was freed until the end, and meanwhile the shard took no events |

Six processes here, with two cores and 1 GB each, and twice the load that they could take, showed the rest. Writing a table took about 260 ns an id, which is 26 s for the fleet's.
An owner that was short of memory also got slower, since it lets stored pages go, and then decoded 1,024 events to check one resend. With 1% of resends that took more CPU than all pairs.
A simulated cluster with unequal owners showed the first step.

The fleet's profiles had one more cost that grows faster than the load. Fingerprints match by chance with the square of the rate, and each match reads a window's list of pages, which grows too.
That was 4% of the process at about 1.3 million a second, and would have been over a core at 5 million.

**Fix.**

- An owner that has fallen behind little by little keeps its state. It still skips ahead once it is two horizons behind.
- The last owner that gives finals needs no second vote.
- A frozen table is written in up to 128 slices, each only when room is needed. They form one run, with one filter. Large tables no longer grow in leaps.
- Regions are at least a 320th of the heap.
- A resend is checked against its own row of a page.
- A ninth byte for each id rules out 255 of 256 chance matches.

**Not chosen:** steering by the slowest owner. It would refuse events that two owners can bear, and one starved machine would set the cluster's rate.

**Tests.** `OverloadTest.anOwnerThatIsTooSlowForItsLoadKeepsItsStateAndCatchesUpAfterwards`, `FeedRoutingTest.theLastOwnerThatGivesFinalsSlowsEveryHomeByItself`, `RecentIdsTest`, `JvmFlagsTest`.
