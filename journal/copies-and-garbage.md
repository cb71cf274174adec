# Copies and garbage between ingest and owner

## The problem

A profile of six nodes (`everyday.json`, 1,000,000 events a second) counted about 62 copies of each event, and 1,056 bytes allocated. Replication, the transport, routing,
the journal and the chunks had 655 of those bytes. An entry was written into a message, copied out of its writer, and copied again to add eight bytes of trailer.
It was copied four times on its way to a chunk. At 2,000,000 a second, receipts took seconds at p99.

## What changed

`wire.Slices` is a list of views of arrays that no longer change. A message is a new header, the shared bytes and a trailer, and so is a write to a file.

| Way | Copies before | Now | What is left |
|---|---|---|---|
| Leader to one follower | 6 | 2 | into the socket's buffer, and out of the receiver's. The entry stays in its message |
| Holder to relay | 6 | 2 | the same |
| Relay to three owners | 13 | 6 | the same for each. The backlog keeps views of the messages |
| To one journal | 2 | 1 | into the aligned buffer |
| To one chunk | 4 | 1 | the same |

These are from async-profiler, in ns and bytes allocated for each event. Events were still rows of 32 bytes. The first pair is at 1,000,000 a second (bytes at 800,000) on 8 cores, and the second at
2,000,000 on 32, both on busy machines and from one run. So the bytes can be compared, and the times only roughly.

| Stage | ns before | ns after | bytes before | bytes after |
|---|---|---|---|---|
| Replication | 146 | 35 | 192 | 61, and 1 once entries stayed in their messages |
| Transport and TCP | 244 | 210 | 113 | 177 |
| Routing | 141 | 17 | 235 | 2 |
| Journal | 231 | 83, and 25 in the rest of the store | 2 | 1 |
| Chunks | 120 | 51 | 155 | 1 |

The transport's bytes rose because a message from a node to itself is now put together there (44 bytes). The other 133 are the arrays that messages arrive in.

**The roofline.** An event crosses about four sockets. At 0.4 ns a byte for both ends in the kernel, and 0.2 for each of our two copies, that is 100 ns for 32 bytes, against 210.

**Not built.**

- *A pool of receive buffers.* It is the only way to get near 100 bytes for the whole node. But an entry then lives in the log, the journal's batch, a chunk's job and several outboxes, and each would
  have to release it. One mistake gives a wrong answer, and the collector took 0.2 of 6.3 cores in a calm run.
- *Passing a node's messages to itself as slices.* It saves 15 ns, and a relay's backlog would then keep whole entries in memory while it is charged only for its column.

## The disk

A journal's batch was three writes, of which two went through the page cache, and then a sync that wrote those two pages. It is now one direct write, from the start of its first block to the end of its last.
Both syncs stay. Chunks and archives were direct already, so little is ever dirty. They now go to the disk one piece of 1 MB at a time in each process (`BackgroundTurns`).
The scrubbers read 1 MB at a time and then pause, so they take no turns.

A small script played six journals of 21 MB/s with both syncs, for 6 s each, on ext4 with `discard` in a virtual machine that others also wrote to. The time is that of one batch, weighted by its length.

| Beside the journals | p99, ms | slowest |
|---|---|---|
| Nothing | 13 | 15 |
| Deleting each full segment | 14 | 16 |
| Six writers of 40 MB/s, in pieces of 1 MB | 11 | 20 |
| The same in pieces of 256 KB | 14 | 20 |
| Pieces of 1 MB, and deleting | 25 | 46 |

Smaller pieces gained nothing. Deleting costs some 10 ms. Using segments again would avoid that, but a start would then have to tell old records from a torn write, so it was left.

## Receipts were late because of the compiler

With columns in lanes and archives, an event writes 186 bytes, and no longer 315, and the disk has room. Yet receipts still took seconds. These are runs of 50 s on one idle machine of 32 cores, one run each.

| Events a second | Variant | CPU s per million | Receipts p50 / p99 / slowest, ms | Refused as `overloaded` |
|---|---|---|---|---|
| 2,000,000 | as it was (the machine's first run, on a busy host) | 5.6 | 22 / 4,583 / 5,313 | 16.5 million |
| 2,000,000 | no turns for background writes (a busy host) | 5.4 | 20 / 4,203 / 5,132 | 12.6 million |
| 2,000,000 | a cache of entries of 12 MB, and a tenuring threshold of 1 | 3.7 | 17 / 609 / 1,372 | 2.4 million |
| 2,000,000 | **the JVM's own thresholds for compiling** | 3.3 | 16 / 33 / 60 | none |
| 3,000,000 | as it was | 3.9 | 22 / 3,570 / 4,235 | 17.2 million |
| 3,000,000 | no turns | 3.4 | 19 / 1,522 / 2,255 | 5.7 million |

Nodes ran with a twentieth of the JVM's thresholds, [to move compiling into the warm-up](where-the-cpu-goes.md). Between seconds 16 and 28 the owners' threads then took 4 to 7 cores at 2,000,000 a second, against 2.7 with the usual thresholds.
The likely cause is that every lukewarm method queues for the second compiler, and the hot loops wait. Later the compilers took 0.4 cores with the flag, and 0.7 without. The flag is gone.

**What the turns gain is not shown.** Both runs without them were a little better than their twins, but all four were spoilt by the warm-up. The one run that met the bar had them.

**Wrong guess:** that the disk would still be the cause, once it had been the cause before.
