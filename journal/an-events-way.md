# Which classes does an event cross, and which were merged?

**The problem.** A review counted 35 classes on an event's way (measured from outside), and could not tell from the code what state a
partition or a stream was in. A partition's life was spread over four collections. A shard had six fields that were null until it opened.
A stream's consumer kept three parallel arrays with nulls, and a frontier was a `long` that was compared with two magic values.

## What we changed

| Before | After |
|---|---|
| A `PartitionGroup` wrapped a `ShardGroup` and was also its `Policy`, so each passed calls on to the other | `ShardGroup` is abstract. `PartitionGroup`, `ProvisionalPreview` and `Recomputation` extend it, and `Policy` is gone |
| A group's state followed from two nulls and three flags | `ShardGroup.State`: opening, `CatchUp`, fed or closed |
| A group without shards, with special cases all through `PartitionGroup`, gave a node without partitions its frontier. `ChangeScan` did nearly the same in `route` | One `FrontierFeed` for both. A group is never empty |
| `Owner` derived a partition's state from several collections | `Ownership`, with five named states |
| Nullable parts, a listener and a forwarder in `Shard` | One `Stage`. The shard calls its handle |
| Flags in `LaneFeed`, `StreamReceiver` and `RowFeeds` | An enum in each |
| Three arrays in `StreamConsumer` | A list of servers, and a list of the streams that are open |
| `RowMerge` passed flow control on, and `FeedRouting` passed messages on | The streams call a `FlowControl` directly, and get their messages directly |
| A bare `long` | `lane.Frontier`, with its laws, from `LaneFeed` to `ShardGroup`. Files, gossip and the loops over events keep the `long` |
| The setters `fillBy`, `storeBy`, `onProposal` and `Owner.takeLostEntries` | Arguments |

We count the classes of `ingest`, `route` and `owner` whose code runs for an event, or for its batch, until it reaches the `Deduplicator`.
A class and its subclass count as one. That gives 22 before, and 19 now: 5 in `ingest` as before, 11 in place of 13 in `route`, and 3 in place of 4 in `owner`.
The engine lost only about 80 lines by this. Named states and their comments cost most of what the merges saved: `Frontier` and `Ownership` alone have 139.

## What we did not merge

We had guessed that many more classes only passed things on. Most turned out to hold a rule of their own.

- `ShardHandle` and `Shard` run on different threads. One class would mix the fields of both, and nothing would say which may be touched.
- `LaneFeed` could be an inner class of `LaneFeeds`, and `OwnerFeed` and `RelayBacklog` of `Relay`. That would lower the count, but give files of 400 to 500 lines with the same parts in them.
- The five classes of `ingest` judge, stamp, build, append and answer. None of them only passes calls on.

`Owner` was never on the way, though the documents had made it seem so. ARCHITECTURE.md now has the way class by class.

## How we know that nothing else changed

The simulator's `trace` is a hash of every message and disk write, and of when each happened. The changes to `route`, to `ingest` and to frontiers left it the
same over seeds 1 to 100.

The change to `owner` alters two things on purpose. A closed group's timer is cancelled. And a group that loses its last partition is closed at once,
where it used to open feeds without partitions, usually only to close them in the same turn. With those two made alike on both sides, 33 of 60 seeds kept their
trace. The other 27 were exactly those in which a node at some time had no group, or ended one that had no feeds yet, or had no other group that had caught up.
Those now go through `FrontierFeed`.

So we also compared `simulate --calm --clocks everyday --nodes 48 --load 5000 --fault KILL,REGION_KILL --for 15`, on seeds 1 to 4 and 6. These are the means
of each seed's slowest totals, in ms:

| | calm | a node is killed | a region is killed | the region is back |
|---|---|---|---|---|
| before | 195 | 259 | 577 | 276 |
| after | 195 | 259 | 577 | 271 |

Messages and CPU were within 1%, but for one seed's CPU as the region came back (30% before and 29% after). The last column varies most: one seed went from 231 to 347, and another from 406 to 290.
