# Splitting partitions: designed, and not built

**Problem.** A cluster keeps the partitions that it was founded with. Holders, relays and [the placement](changing-placement.md) now follow its growth, but at most three nodes compute each partition.
The bar is that a grown cluster's busiest node computes at most twice what it would if founded at that size. These shares come from `Layout`:

| 400 nodes | partitions | nodes that compute | the busiest's share of all events |
|---|---|---|---|
| founded so, with hubs | 66 | 198 | 1.52% |
| founded so, `owner_regions=all` | 132 | 396 | 0.76% |
| grown from 6 | 8 | 24 | **12.5%** |
| grown from 6, `partitions=36` | 36 | 108 | 2.78%: within the bar with hubs |
| grown from 6, `partitions=72`, `owner_regions=all` | 72 | 216 | 1.39%: within the bar |

A split is hard because one number means five things: a label in saved entries, a shard, an archive, a reader's address, and a part of a subscriber's position.
One thing is easy. A key's partition is the top of its hash times the count, so with k times as many, each new one lies within one old one.

## Options

| | how | what it costs | verdict |
|---|---|---|---|
| A. More partitions from the start | Raise the default | Every small cluster pays for shards, polls and files that it does not need: about 6% more CPU (below). It does nothing for clusters that exist | Left to the operator |
| B. Many logical partitions, computed and stored in ranges | 4,096 key groups, as in Flink. A shard and its archive cover a range | Flink splits a range by restoring from a checkpoint. Our archive is months of records that each hold one range's window, so a range that changes is option D or E under another name. Old clusters have no such labels | Saves only the hashing again in feeds |
| C. New partitions for all time | The children get empty archives, and `GapFiller` computes their past from the lanes. Readers move over when all are whole | Nothing depends on time, so it has the least code. But it computes all history again and uploads it again, and loses the windows that only archives still have, after an accepted loss | Loses data |
| D. Children are clones of the parent | Each takes the parent's snapshot and archive, and then only its own keys. Answers leave out the others | No window is special, and the start takes seconds. But the past is stored k times, and stored digests cover keys that a child no longer has, so owners, the cold store and the audit can't compare them | Too much space, and a second kind of digest |
| E. A split at a window's edge, from the parent's snapshot | Earlier windows stay with the parent. A child starts with the parent's last two horizons, filtered | A second way to make and check a snapshot, which needs F anyway for when no parent runs | F, and more |
| F. The same, with children computed afresh | The edge lies so far ahead that the children warm up on live feeds | Both generations compute for about a minute. Every reader must choose its partition by the window | **The one to build** |

Option A was measured at de2fcc2a, with `bench workloads/everyday.json --nodes 6 --rate 2000000 --seconds 40` on 32 cores, in turn. Every answer was right.

| `partitions` | CPU s per million | totals, p99, ms | bytes written for each event |
|---|---|---|---|
| 8 | 3.95, 3.57, 3.43 | 175, 40, 36 | 186 |
| 36 | 3.78, 3.91, 3.75 | 40, 47, 52 | 186 |

The medians differ by 6%, and the ranges overlap. That is cheap for a cluster that may grow, so the manual advises it. We left the default: all clusters would pay, 36 is enough only up to about 400 nodes with hubs,
and we did not measure middling clusters or many subscribers, where each further partition is one more poll for each of them.

## The design

A partition becomes a range of hashes *and* a span of windows. Children get new numbers after the old ones, so no archive, cursor or saved position changes its meaning.

1. `configure partitions=N` is a saved change at time t. It fixes the edge T at the first window after t + 3 s + `InfluenceBounds.warmUpMicros`, which is 65 s by default.
   No owner's frontier passes t + 3 s before it knows the change, by [the rule for new lanes](changing-members.md#how-it-works). So none can call a window final for the wrong partition.
2. A child counts events from T less the warm-up. A copy is a repeat by the last two horizons alone, so its ids are then exactly the parent's, and repeats across the split need no code.
   Its archive starts at T, as if `keep` had removed all before.
3. A parent's frontier is capped just after T, far enough for the pairs of its last window. It then closes its feeds, and only answers from its archive.
4. Labels in entries become a hint. A feed that meets another generation's labels hashes those keys again, and one that meets labels that it does not know waits for the layout.
   Writing each event under both labels would be simpler, but a home in a stall, or on an old disk, saves events without knowing of the split.
5. `partitionOf(key)` becomes `partitionOf(key, window)`. A subscription's chain ends at T, and k chains begin there. A look-up whose two horizons span T asks both. A client with an old layout is told to fetch the new one.

## Why it is not built

Steps 1 and 2 are small. The rest is spread over every part that walks all partitions or maps a key to one:

| part | what it would need |
|---|---|
| `owner` | A shard that has ended: no feeds, yet it answers, is copied to new owners, and is computed again after damage |
| `route`, `gossip.ClusterProgress`, `Columns`, `HubOwners` | Two generations at once, and ended partitions that weigh nothing and hold up no `keep` |
| `query`, the Java client, HTTP streams and pages, the Kafka source, the binary protocol's documented formula | Step 5 |
| `loss` | Salvage from the right generation for each time, and incomplete windows across T |
| the cold store, the audit, and the simulator's five checkers of answers | Series that begin and end |

That is about 45 files. The owner's state and the archive's records were being replaced at the same time, and a mistake in `loss` or in a subscription gives a wrong final, where today's fault only wastes machines.
We had guessed that an ended parent could simply idle on, with no new state. It can't: which later events it is fed depends on when each feeder heard of the split, so its owners' digests would differ.

Until then, `init` says how many nodes can ever compute keys, and [the fault is listed](bugs/partitions-never-split.md).
