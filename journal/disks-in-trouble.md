# Disks that fail a call, hang or stay full

**Problem.** A review of the first version found four faults that the simulator could not make, because its disks
only failed syncs and flipped bytes. One `Too many open files` made an owner cut its archive and compute it again.
A leader whose disk hung stayed ready, since its two followers are a majority, and kept all that it could not
write in memory. An idle node wrote 381 MB a day (the review's figure, not ours), so on full disks all nodes used
up their 256 MB reserve together and halted. And they could not start again, because a start wrote before it deleted.

## Only a failed sync halts

A failed open, read or write has changed nothing that the same call can't put right. A failed sync is different:
Linux marks the pages clean, and the next sync succeeds without them. So every other error is a
`DiskUnavailableException`, and a `Worker` runs the job again. Reads for queries, relays and scrubs give up
instead, so that one bad sector holds up nothing else.

The exception is unchecked. A subclass of `IOException` would have been caught by the very handlers that had
turned errors into damage, and by any that are written later.

The suspicion about failed syncs was right. A restarted process read the unwritten batch from the cache, synced
it to no effect, and acknowledged it. A start now writes the last batch again. Archives need no such care: their
bytes are checksummed, and can be computed again. The simulated disk used to drop its cache at a failed sync,
which hid this. It now keeps it, as Linux does.

## A stalled node goes deaf

We could have taught each role (leader, follower, voter, candidate) about a hung disk. Instead, a node whose
journal has finished no write for 5 s drops lane messages, and stops vouching for itself in gossip. That is a
one-way cut, which the protocol already survives: it steps down, takes nothing more, and gets stand-ins. A disk
without a free byte looks the same, since its write is repeated for ever. Before the 5 s are over, ingest refuses
events while 64 MB are unwritten. A disk that is always slow doubles the limit from its own last two writes.

The 5 s count only while a write is under way, and lanes that wait for other nodes write nothing. So a journal that has
been idle for 2 s writes a record that repeats how far one lane is committed. A running lane writes more often than
that, so a healthy cluster pays nothing. A full disk is spared, since its node is not ready anyway. We did not use a bare
sync or the look at free space as the probe, because a file system may answer both without the device.

## Idle entries take almost no room

Idle segments and summaries have since given way to [chunks](chunks.md), whose blocks are packed in the same way.

Three lanes append ten entries a second each, of 86 bytes, and a summary repeats 62 of those.

| option | verdict |
|---|---|
| Fewer idle entries | One a second would still be a tenth of the room, and feeds rely on the ten to notice silence |
| Keep the frontier out of the log | A second replicated value, with its own safety argument. Not built |
| Drop the inner entries of a run | Holders would have different bytes for one entry, which the audit and repair compare. Not built |
| Pack them without loss | Chosen: nothing above the journal changes |

A closed segment without events becomes one `N.idle` file, with two copies of the differences between its times,
deflated. In the simulator a segment of 16,384 entries (nine minutes) packed into 52,624 bytes, mostly the jitter
of timers. So a lane that has been idle for 5 s rounds its times down to 20 ms, which made it 1,744 bytes: one
block, or 0.65 MB a day. A segment with even one event is not packed. The disk still takes the small writes; they
just don't stay.

We had forgotten the archives. Each partition sealed its idle time every 10 s, in two new files a minute, and counted
in 4 KB blocks the node still grew by 52.5 MB a day. Sealing less often would hold back `keep`, and make restarts and
stand-ins read further back. So the seal of a growing idle stretch is overwritten in place (`IdleSeals`). A simulated
idle node now grows by 1.3 MB a day, measured over one segment.

## Deleting without room

A ballast file, as CockroachDB keeps, can be spent only once, and whatever filled the disk takes that room too.
So a start needs no room instead, and when the record of a removal can't be written, the expired segments are
deleted ahead of it. Their summaries stay, so a crash in between leaves a journal that can be replayed.

## On real disks

Three nodes, each on its own ext4 file system of 700 MB on a loop device, after 700,000 events. One run:

| done to it | seen |
|---|---|
| `fsfreeze` on one node | After 9 s it was not ready, and another node led its lane. Finals were 0.3 to 0.6 s behind at each look. It was ready 4 s after the thaw |
| A limit of 8 open files on one node, for about 20 s | 120 errors counted, no archive rebuilt, 20,000 of 20,000 events saved |
| All three filled until `dd` failed, restarted, and filled again | None stopped, and finals went on |
| Restarted with `keep = "10s"` and no byte free | Within 30 s each had 155 MB free |

## What the new faults found

With caches drawn tiny, 9 of 3,700 seeds held finals for over 2 s. A holder that could not read a committed entry
went on telling its relays that all was well, so they asked no other. The same would happen at the usual sizes to a
relay that is catching up. It now reports itself stale after 300 ms.
