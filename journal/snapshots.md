# Starting from another owner's snapshot

This supersedes "A catch-up must not hurt" in [stand-in-owners.md](stand-in-owners.md), and the pacing in
[catching-up-under-load.md](catching-up-under-load.md). [docs/internals/storage.md](../docs/internals/storage.md#how-an-owner-catches-up) says what happens now.
The order of copy and feeds, and the chunks' sizes, have [changed since](listening-while-catching-up.md).

**Problem.** A node that took on a partition replayed two horizons of all lanes. Measured from outside on 400 machines, one replay read
about 2.8 GB to find 25 MB, a lost region started 66 of them, and finals came up to 8.5 s late. Pacing the replays had its own fault.
It slowed to a quarter of real time while finals were late, and a hold makes them late on purpose, so under a hold a restarted node never got ready.

## What to copy

| option | verdict |
|---|---|
| Sealed windows, with `ArchiveBackfill`'s chunks, and the rest from the lanes | A prototype, measured from outside: the 8.5 s fell to 1.4 s. But an archive ends at the last final window, so with a hold, a stall or long windows the lanes are still replayed. It also clones the source's finals, and writes into an archive before a shard has opened it |
| Sealed windows in that way, and the open ones as events | Not built. It needs the stream of events anyway, and then has two copiers, and a seam between them that moves while the source seals |
| Only events, which the receiver counts like those of a feed | Chosen. A result is a function of the events, so they are the whole state. No file format changes, a crash midway is an ordinary crash, and no wrong final is cloned. The price is counting two horizons again, which a replay did too |

Excerpts still fill the older gap, in the background.

**The source keeps nothing.** A shard's copies of one window only ever grow at their end, so the receiver's cursor is a count for each
unfinished window, with a number that names the order. A source with another order starts those windows again, and repeats do no harm.
The last chunk is simply the first whose remainder fits. Chunks grow with the partition's rate, so that there always is one.

## What to compare

Digests of finals would miss the repeats that do not count, which still decide whether a later copy counts, and a new owner has no finals for its
first two horizons. So the digest is of the events. Owners do not keep equal lists, since a copy that is delivered twice is kept twice
if its page has left the memory. One of the two is always marked as dropped, so a set of only the dropped copies is enough to count each once.
The receiver digests its own ledger with the same code, which checks the copier as well as the source. In the simulation any mismatch
that was not planted fails the seed.

Waiting for a checker would let one silent node stop a catch-up, so a source is trusted when there is none. For the same reason random seeds falsify
the checker (`WrongDigests`), which must never cost a right answer. A wrong source is a story in `SnapshotTest`.

## Where the feeds start

The source's frontier is enough in calm. Under a hold of more than 15 s it lies before every relay's backlog.

| option | verdict |
|---|---|
| The frontier alone ("Start a partition from another owner's snapshot, and no longer pace replays") | In `SnapshotTest`'s hold, every relay read its lanes again for the restarted node |
| The time at which the source was complete | A relay would need a clock to tell which rounds that covers, and no answer may depend on a clock |
| Each lane's entry number | Exact, and it would outlive a relay, but every round would carry a number for each lane of its row |
| Each row's frontier, and for a row that is held back the number of the relay's next round | Chosen. No lanes are read again, and it adds no byte in calm. Numbers start at a random place, so they also name the relay |

Skipping rounds also skips the proposals to change the members that ride in them, so the position carries those that wait to be judged.

A node that was cut off asks its relays for old events before it can know that it is far behind. In `SnapshotTest` that started 4 needless
rereads for one node of six. A relay now waits a second before it rereads for a start that is over 15 s old, and there are none.

## Figures

Simulated with the cost of work, at 5,000 events/s for each node (`simulate --calm --clocks everyday --load 5000 --seeds 6`). Single runs; the
400 nodes also had the changes to relays and to the hand-back of work that were made at the same time.

| | slowest totals, ms | windows over 1 s | refused as `overloaded` |
|---|---|---|---|
| 48 nodes: the largest region is killed; it returns | 271; 300 | 0 | 0 |
| 48 nodes: it is cut off; it heals | 388; 273 | 0 | 100 |
| 400 nodes: it is killed; it returns | 247; 273 | 0 | 0 |

At 400 nodes the kill made the holders look through no more of the lanes than in calm. The return made them look through 14 GB more,
and we have not found out for whom.

On six real processes under a hold of 10 s, at 30,000 events/s, a node that had been down for 30 s was ready 3.2 s after its start, of which
its snapshots took 0.5 s. Before, measured from outside, it was not ready after 90 s. In `SnapshotTest` an emptied node is ready after 1.48 s with two
minutes of history, and after 1.58 s with an hour. A random seed installs about 16 snapshots.

## Wrong guesses

- We expected a long pause to need a snapshot. If the node's connections survive, all that it missed waits in them, within its credit.
- The first version gave up on a source after two requests of a second each. A slow source is most likely when the cluster is overloaded,
  which is the worst time for a replay. The patience now doubles, and the last source gets four tries.

## Chunks that shrank at every lull

`SnapshotTest.aSnapshotHasTheEventsOfALongWindowThatIsStillOpen` began to take 4.3 s of its 4, though the copy's code had not changed. Its seed now drew a tenth more bytes.
The source is 166 ms away, and each chunk's size followed only what had come in during the last round trip, so every lull wasted one. Chunks now shrink by at most an eighth each time.
That copy takes 3.4 s instead of 4.1. Chunks that grow with the distance would gain more, but would add to the load of every far catch-up, and were not built.
