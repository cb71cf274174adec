# Spreading snapshots

Why did a returning owner's copy take so long, and cost the others events?

## How we knew

On separate machines one busy node once sent all nine snapshots. In a later run, one node sent three over 140 ms, each at 16 MB a second, and each waited 9 of its 12 s for credit.

- **One source.** Each partition took the nearest. That is often the stand-in, which has twice the usual load. The copy gave it a queue, so it refused events, and then rested between chunks.
- **The window.** Bytes on the way counted against the shard's queue, which is 12 MB for all of a node's partitions. With three, that is 4 MB for each round trip and job, which explains the 16 MB a second.

The limit in the simulator is a receiver's network card, at 100 MB a second. The copy of about 320 MB would take over 3 s there, if the card had nothing else to do.

## What each change gained

Six simulated nodes [pay for their work](charging-for-work.md), at 550,000 events a second. Two holders of a lane are dead for 60 s. Each row is one run of the same seed, and has the changes above it. The rows are of a prototype, which dealt the sources out in another order. The final code has only passed the test of 20 s.

| | Nodes that sent the eight snapshots | The returning nodes are current after, s | Refused by the others | Refused in all | Slowest window from the fourth second on, ms |
|---|---|---|---|---|---|
| Before | 1 | 28 | 1,248,000 | 1,604,000 | 989 |
| Partitions are dealt out over the fit sources | 4 | 22 | 0 | 458,000 | 1,013 |
| Twice the queue's room may be on the way | 4 | 16 | 24,000 | 480,000 | **1,711** |

[A window of five times the room](quick-restarts.md#tried-and-not-kept) had been tried before, and only made the others refuse more. We now think that it pressed the single source harder.

## Options

| Option | Verdict |
|---|---|
| Ask the source that sends least | Not built. It needs news of the sources' load, and receivers that start together would choose alike |
| Never ask a stand-in | Not built. All bytes would then cross regions, and burden the only owners that are on time |
| **Rotate the fit sources by the partition's number** | Chosen. It needs no state, and spreads the digests' work too. A source is fit if it is current, warm and not impaired |
| Hold chunks beside the shard, with a window of their own | Not built. It needs a second queue, and an account for it |

## Cost

- Where a stand-in in the same region gave all snapshots, about two thirds now cross regions.
- If a shard stops just as a full window arrives, its queue takes up to twice its share, so 24 MB on a node. Its feeds then wait until it has worked that off.

## What is left

- The stand-in still gets its share. In the last row its three streams rested for 4 to 6 s each, and ended last.
- The archives are read before the copy begins, which took 5.5 s on separate machines.
- Neither change has been timed on separate machines.

## A second reading

An independent tester read both changes, ran neither, and found no fault. A copy stays with its source when the order changes, and its checker is never that source. No test checks the rotation itself.
