# A flood of fresh reads gets events refused

**Open.** Nothing is lost or wrong, and a refused event may be sent again.

**Found by.** [A measurement of ten times the reads](../a-flood-and-its-excess.md#the-bars-on-real-processes), with 18 nodes on one machine.

**How it shows.** `bench/overload.py reads` offers 300,000 fresh reads a second or more, beside 1.4 million events. In four runs, 2.6 to 6.9 million events were refused as `overloaded`, and receipts took 2.4 to 7 s at p99.

**Cause.** Not proven on real processes. An owner begins as many reads while its events wait as while they don't. Only `ReadShare` keeps cores free for events, and each node takes all of the machine's cores for its own, so on shared cores that hardly binds.
Events then wait, and the intake [answers a wait by refusing events](../steering-by-the-wait.md), whatever caused it.

It does not need a lost lane, as [flood-costs-lane](flood-costs-lane.md) does: two of the three seeds below had no takeover.

**What is left to try.** No fix was tried. An owner could begin fewer reads while its events wait.

**Test.** `ReadFloodsTest.aFloodOfFreshReadsGetsNoEventRefused` is expected to fail. Three slow nodes with one core each, which can save about 220,000 events a second, take 170,000. For 6 s they are also offered 1,500 reads a second, of 256 keys each.
The simulator has no `ReadShare`, so its nodes stand for those on which that does not bind. It says nothing about nodes with cores of their own.

| Seed | Refused as `overloaded`, without the reads | With them | Takeovers | Slowest totals, ms, without; with |
|---|---|---|---|---|
| 1, the test's | 0 | 152,000 | 2 | 489; 2,366 |
| 2 | 0 | 192,000 | 0 | 298; 1,823 |
| 3 | 0 | 238,000 | 0 | 464; 2,373 |

At 100,000 events a second, the same reads got none refused with seed 1.
