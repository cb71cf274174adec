# One budget for a node's memory

## The problem

Six nodes with heaps of 307 MB took 60,000 events a second. Two holders of a lane were dead for 75 s, and returned (`workloads/stall-in-small-heaps.json`, `--wan`).
Four of the six ended with `OutOfMemoryError`. Earlier runs had lost three, and two with 614 MB.

Only the partitions' state had a budget. Each queue had a limit of its own, which was sound alone:

| Holder | Its limit | How many a node has |
|---|---|---|
| A group's queue to its shards | 16 MB | one for each group and each preview. A stand-in has several |
| Credit on the way to that queue | 32 MB, and at least 512 KB a stream | as many |
| A relay's backlog | 16 MB | one, and more when it stands in |
| A merge's buffers | none: they grew to the largest batch, and never shrank | one for each partition and merge |
| Entries that wait for the disk | 64 MB, and the journal went on to 128 | one for each lane |
| A link | 64 MB | one for each peer |
| Clients | 128 MB, in any heap from 240 MB to 512 | one |

A catch-up fills all of the first four at once. Heap dumps had 30 MB in queues whose limit was 16, because credit that has been given can't be called back.

## Options

| Option | Verdict |
|---|---|
| Shrink every limit with the heap | It had been done below 240 MB. The number of holders is not fixed, so no factor is both safe and quick |
| One pool, and whoever finds it empty waits | It deadlocks. A queue holds memory until the state takes its events, and the state may wait for a frontier that is behind that queue |
| Fixed parts | No deadlock, but the state would always go without what queues need only in a catch-up: half of the budget |
| **A reserve for each use, and borrowing beyond it** | Chosen. A use that holds nothing always has room, so none waits for another. The state spills when others borrow |
| Callbacks when room appears | Not built. Every holder has a tick already, and callbacks would cross threads |

`memory_mb` could have become the whole budget. Then a cluster with `memory_mb=8` would have had its lanes and links throttled by an upgrade. It stays the state's ceiling.

## The rules, and why

- **Credit is charged when it is given.** A sink with a short queue always gets up to 32 KB a stream, so its frontier moves whatever the others hold.
- **One sink at a time reads the past.** The turn belongs to the one nearest to the present, and only while it takes events. A lock would have been held for ever by a group that waits for a stalled lane.
  "The past" begins where relays' backlogs end. Within those 15 s a waiting group would fall out of the backlog, and cost more.
- **A link may grow while it has less than twice what is free,** as the ports of a switch do. A peer that stops reading takes two thirds at most.
- **A merge keeps views** of the messages that it got, and so has no buffers.
- **A stand-in needs room,** unless the partition is down to one owner. In the first runs, the third node died seconds after it had taken on the partitions of two that had died.
- **A stall's backlog is excused for as long as the stall lasted.** Back-pressure took the catch-up for overload, and cut intake to a quarter.

## Measured

One run each, on four shared cores, with the first compiler only.

| | Nodes out of heap | Events shed | Receipts, p99 / slowest | Saved a second in the catch-up |
|---|---|---|---|---|
| Before | 4 of 6 | 326,089 | 22.7 s / 25.6 s | 14,000 to 18,000 |
| Queues, caches, links and clients on the budget, but not yet the state | 1 of 6 | 0 | 0.58 s / 1.1 s | about 60,000 |
| The state too, in columns and without previews | 0 of 6 | 0 | 0.68 s / 2.0 s | about 60,000 |

In the last run the most resident memory was 438 MB, and there was one full collection in all, where there had been 166. Some 89,000 copies were still refused as `overloaded`, and sent again.

## Wrong guesses

- A merge for one owner first split that owner's credit among the row's lanes. That is exact, but a replay then missed its time in `FeedRoutingTest`, even with memory to spare.
  Each lane now gets an even part of a quarter of the feeds' ceiling, and less when the owner's credit is small.
- A holder read no more than was left of its credit. Each window then ended in small reads, which fetched whole blocks. It now goes by the size of the window.
- Entries that a start finds only in the journal were charged as a cache. The simulator's new check (`MEMORY_BOUNDED`) failed on a full disk, where they can't be dropped.
- The reproduction did not start at first. The JVM rounds `-Xmx307m` up to 308, the node chose that as its first size, and the user's flag then came last and was smaller.

## Not done

A relay drops a lane's doubled entries by their numbers, before it looks at any event. An owner can't do the same for two relays of one row: their batches differ, and
name no entries. Labels on every section would cost more bytes in a large cluster than the rare doubled feed costs. So those events still reach the table of ids.

## Tests

`SmallHeapsTest` runs the workload on real processes, with a stall of 45 s in heaps of 192 MB. The code from before lost three nodes in it. `MemoryBudgetStoriesTest` plays a stall and a hung disk with a budget of 1 MB,
and finds the plant `credit-beyond-the-budget`. Every seed checks `MEMORY_BOUNDED`, but a seed saves only some hundred events, so that mostly guards the caches.
