# The profile after the columns

## The problem

With [columns](columns.md), [the owner on them](owner-on-columns.md) and [fewer copies](copies-and-garbage.md), the aim on `everyday.json` was 1.45 CPU s per million at 2,000,000 a second on six nodes.
The roofline is 0.27, and a skeleton without clocks, gossip or queries took 0.92. **The changes below take off about a tenth, and do not reach the aim.**

This is 66e0a9a5 at that rate, with the folders in memory, over seconds 34 to 51. The machine had a load of 60 on 32 cores, and the run was not sustained. So read the shares, and not the times.

| Stage | ns for each event | Share | Largest items, ns |
|---|---|---|---|
| Three owners, with their joins and the encoding of archives | 1,799 | 51% | table of ids 360, keys and totals 310, hashes for digests 170, hashes for tables 120 |
| Compilers | 492 | 14% | |
| Journals, chunks, archives, SHA-256, scrubbing | 296 | 8% | writing 95, SHA-256 60, scrubbing 13 |
| Ingest | 228 | 6% | packing ids 47, parsing rows 27 |
| Sockets, the transport and the client port | 220 | 6% | the kernel 103 |
| Loops and wake-ups | 189 | 5% | |
| Collector | 160 | 5% | copying 71 |
| Replication, routing, reads, gossip | 143 | 4% | |

At 200,000 a second, and with the new flags below, the nodes still took 2.0 cores: their loops 0.6, the compilers 0.54, owners 0.46 and workers 0.29. No part of the loops' share stands out.

## How to compare on a busy machine

One build's times differed by a quarter from one minute to the next. Two ways gave figures that repeat within a few percent:

- **In one cluster:** give each of six equally loaded nodes its own flags or classes, and read each thread's time from `/proc`. All variants then meet the same noise.
- **On one core:** run `OwnerBenchmark` for two variants at once, pinned together. Give each an `-Xmx`. Without it ours grew to 15 GB each, and the kernel killed them.

## What was kept

| Change | Gain by itself |
|---|---|
| `FreqInlineSize=100` and `LoopOptsCount=5` | The second compiler took 8.0 and 8.3 s of a node's first 48, against 10.9 and 11.9. In the cluster other threads were no slower. On one core, taking events in was from 2% quicker to 7% slower |
| Reading a batch's keys and totals ahead, in loops that do nothing else | 2 to 3% of taking events in |
| With that, emptying a row of totals when it is made, and not all at a window's start | 5 to 7% for the two together |
| A hash of two words for ids of 16 bytes, masks from a table, and arrays in locals | 0 to 8% of taking events in, 4% on average |
| No call for each event when certain pairs are counted | Within the noise. It is kept, since it removes a level of lambdas |
| A subscriber's share of finals copied once, and its keys not read | Not timed apart. It removes an object for each result, 12 bytes for each event, and one copy |
| The radix sort moves a key and its item as one word | The join of runs of one or two events took 196 to 225 ns, against 216 to 248. No change for runs of 16 |

In one cluster at 1,500,000 a second, the owners' threads of three nodes with all the changes to the code but the last took 0.262 to 0.267 cores, against 0.291 to 0.301 on the three without: **10% less**. Workers were the same.
Taking events in was also 0 to 11% quicker with UUIDs, long keys, one key, 30% resends, `match_device`, and one or two events to a stamp. Encoding finals took 1 to 3 ns longer in most of those, probably because of the flags.

"About a tenth" is the sum of these parts: the whole was not timed on a calm machine. With a load of about 50 from others, 1,500,000 a second was sustained twice with mixed variants.
With a load of 120, a run of the final flags at 2,000,000 was not sustained, and took 3.6 CPU s per million. No run had a wrong answer.

**The compilers are in no loop.** A node deoptimizes some 250 times in its first minute, all over the code. It compiles 2,200 methods with the second compiler, and still about ten a second at the end of the minute.
Those are methods that run a hundred times a second, so this cost fades in a node that stays up. The flags save nothing there.

## What failed

| Tried | Outcome |
|---|---|
| Probing ids 128 at a time, with their places worked out first | No change, on one core or in the cluster |
| Reading the join's keys ahead | No change in the cluster |
| Three or four times the thresholds for the second compiler | The compiler saved up to 0.02 cores a node after the first seconds, and the node's loop lost 0.04 |
| Also no unrolling, peeling or unswitching of loops | A further 5% of compiling, which is within the noise |
| `LoopOptsCount=5` alone; with `FreqInlineSize=160` | The compiler took 0.14 and 0.10 cores a node late in the run, against 0.085 with 100 |
| The JVM's own, wider limits for inlining; no safepoints in counted loops | No change in the owner |
| A tenuring threshold of 1 or 2 | No change in the collector |

**Wrong guesses.** That the narrow limits for inlining kept calls in the owner's loops that mattered. And that ingest and the transport were the next largest items: together they are an eighth.

## What is left

No step of an owner is large. Alone it took these ns for an event, out of 360: probing ids 56, the join 54, the archive 40, keys 35, hashes for digests 35, decoding 27, hashes for tables 22,
totals 22, adding ids 17, and copying to a page 10. The prototype's 152 comes from steps that it does not have, and each of those needs a change of design:

- It hashes an id once. We hash it with a secret seed for the table, and unpack and hash it again, because stored digests must keep their values.
- Its columns have fixed widths, and are used where they arrive. We decode them, and then copy them to a page.
- Its table of ids takes one cache line for an id, and is never rebuilt. Ours takes nearly two, but can grow and spill.

With one or two events to a stamp, or with `match_device`, the join takes 200 to 300 ns and not 55. Large clusters have such short runs, so that is the next thing to look at.
For short runs the time goes on six sorts and four sweeps. With `match_device`, 170 ns go on naming groups and looking them up one at a time, so that their cache misses do not overlap.

## The whole, on a quiet machine

Timed alternately with 926ea8bf, columns and the new owner left CPU where it was: a median of 3.42 s per million against 3.56 at 2 million events a second, before the tuning above,
and 3.01 against 3.13 at 3 million, after it. Both differences are within the runs' ranges ([the figures](earlier-benchmarks.md#against-release-926ea8bf)). The goal was 1.45.
Bytes fell by a third or more, and with them went the slow receipts.

The mistake was one of order. The owner was rewritten whole, with its spilling, before its inner loop was timed against the old one's, and the stages' gains were taken from profiles of a busy machine.
Those showed routing, replication and the store losing about 450 ns, which the whole does not show. Where that went is not known. The next attempt should begin with a profile of both commits on a quiet machine.

**Later, on a busy host,** 80241d10 took 3.95, 5.04 and 5.14 s per million at 2 million a second, alternately with 6.88, 6.03 and 8.22 for 926ea8bf. Receipts took 59 to 72 ms at p99, against 813 to 10,551.
The old release was overloaded in all three runs, and resends cost it CPU, so this does not show a cheaper event.
