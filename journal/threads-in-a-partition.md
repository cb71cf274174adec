# One key on all of a machine's cores

**The problem.** At 10 million events a second, a fifth on one merchant, that partition's loop was full on all three owners while their machines were half idle.

**The result.** A busy partition forks within one task of its loop, and keeps one state. One key now holds 6 million events a second where 0.3.0 saved 2.5 to 3.7 million. It does not hold 8 million on five cores a node.
No format, setting or reader has changed, so existing clusters gain too.

## The options

| | How | Verdict |
|---|---|---|
| Several shards for a partition | Ingest deals by the id's hash, and pairs are joined from summaries. A prototype without network or archive took 13 to 15 million a second on four threads, at no more CPU for each | Not built. Every answer, archive, snapshot and view would have to merge the shards, and their number would be fixed in the lanes |
| The same, dealt by the owner | The prototype took 6.4 million, at 1.5 to 1.8 times the CPU | It copies each row once more, and still has to merge |
| A pipeline | Other threads decode and hash, and the loop keeps the ids | Not built. The ids are half of the loop, so it could at most double the rate |
| **One state, and forks within a task** | The ids are still dealt by their hashes, but only among the 512 tables that `IdTable` always had | Chosen. Nothing outside the task can tell how many threads there were |

## How it works

While 512 KB wait for a partition, it takes them in rounds of up to 16,384 events for each thread:

1. The loop finds the blocks' borders.
2. **Fork:** each part decodes some blocks, hashes them, and looks for their ids. That only reads the state.
3. The loop gives each copy its place in a page. So pages are as full, and in the same order, as with one thread.
4. **Fork:** one part adds to the totals, some each take a share of the ids, and some each fill a share of the pages.
5. The loop judges the few copies that met another of the same round, and takes them out of the totals again.

With less waiting, the same code runs with one part and a few hundred events.

A window's pairs get a thread for each 300,000 events, and each thread takes a stretch of time. Summaries of runs would have been cheaper for one key, but with `match_device` or own stamps they are as large as the events.
Signals near a border are paired twice, so very wide stamps gain little. Pages on the disk are joined by one thread.

The caller of a fork works too, and takes any part that nobody has begun. So it never waits for a thread that has no core yet. It does wait for one that loses its core in the midst of a part.

## Each piece by itself

CPU ns for an event on one owner, at 2 million a second, one run each on a busy machine. The parts ran one after another, and were timed. *Longest path* is what eight threads would take if none ever waited, so it is a limit.

| | Taking in: one thread | All parts | Longest path | Pairs: one thread | All parts | Longest path |
|---|---|---|---|---|---|---|
| One key | 223 | 284 | 47 | 20 | 25 | 6 |
| Many keys | 274 | 340 | 86 | 47 | 63 | 14 |
| One key, `match_device` | 261 | 340 | 59 | 132 | 146 | 29 |
| One key, own stamps | 262 | 335 | 61 | 301 | 350 | 65 |

Steps 1, 3 and 5 take 8 to 17 ns. The totals take 22 for one key and 57 for many, and are not dealt out.

**Calm.** `OwnerBenchmark`, at 250,000 a second, took events in at 264, 295 and 292 ns before, and at 290, 277 and 262 after. Its join took 45, 46 and 45, and then 48, 44 and 44. Whole calm clusters were not compared.

## Six processes

`one-key.json` with its rate edited, for 30 s, with `horizon=5s`, heaps of 5 to 12 GB and folders in memory. Each node counts five of the machine's 32 cores as its own. The runs alternated. Times are p99, in ms.

| | Offered; saved, millions a second | Copies refused | Receipts; totals; pairs | The partition's loop | CPU s per million |
|---|---|---|---|---|---|
| 4a45fbc6 | 4; 2.5 | 39 million | 4,972; 1,010; 1,212 | 0.95 | 3.23 |
| With threads | 6; 6.0 | none | 43; 139; 173 | 0.76 | 2.38 |
| 4a45fbc6 | 4; 3.2 | 49 million | 5,001; 367; 716 | 0.99 | 2.23 |
| With threads | 6; 6.0 | none | 43; 63; 183 | 0.78 | 2.41 |
| 4a45fbc6 | 4; 3.7 | 53 million | 2,656; 483; 898 | 0.99 | 1.95 |
| With threads | **8; 2.9** | 21 million | 4,903; 1,657; 1,905 | not read | 5.18 |

Both runs at 6 million passed every check. The first two old runs and the last new one failed, with events that never got a receipt.
At 8 million it took 6.9 million for a moment. Then refusals began, the generator grew to 9.5 cores, and intake fell to nearly nothing while totals were quick again. That was before refusals became cheaper for a client, and was not run again.
These runs are also from before the table of ids became queues.

**A wrong start.** `--rate` multiplies the merchants too. So our first runs of `one-key.json`, at 4 to 10 million, had two to five keys, and so had [the earlier one at 5 million](hot-owner.md#six-processes).
With three keys the old code saved 5.4 of 6.5 million, and the new held 6 with its loop at 0.55. With four and five keys, at 7.5 and 10 million, the new code kept up for about 10 s, and then intake fell in the same way.

## What stands in the way

- **Threads cost CPU.** At 6 million an owner's loop and forks took 2.9 cores, or 480 ns an event with the join, where the old loop took about 300 without it. Alone, the parts cost only 27% more, mostly since each id's bucket is fetched twice. We think that the rest is lines that move between cores, and the wait at a fork's end. It was not profiled.
- **The loop is busier than the others,** at 0.78 against 0.55. So it would be full when its node has used about five cores of five. With more cores than that, it was not measured.
- **The node's loop** took 0.5 of a core at 6 million, and is next. One thread also writes a partition's archive, in 36 ns an event.
- The simulator draws the number of threads and the order of parts, but bills all of them to the partition's loop. Races are left to `ThreadCountTest` and real processes.

## Growth

A cluster that is founded with six nodes has 8 partitions, and one founded with 36 has 12. These shares come from `Layout`:

| 36 nodes | The busiest computes | Holds lanes | Relays |
|---|---|---|---|
| Founded so | 16.7% | 8 | 17% |
| Grown from six | 12.5% | 5 | 25% |
| Grown, and then given hubs | 25% | 8 | 17% |

On separate machines at the peak, owners' work was 44 to 57% of an ordinary hub node's CPU, and the collector 10%. So with hubs the grown cluster's busiest node should take 1.22 to 1.33 times the CPU of the founded one's.
Each partition has 1.5 times the events, but no longer one thread. **That is an estimate: no grown cluster was timed.** Far beyond 36 nodes it still needs [the split](splitting-partitions.md).

## A second reading

It looked for state that two parts of a fork share, for repeats within one round, and for signals that a stretch's digest would miss. It found no fault.

Then six real nodes ran with the two limits lowered to 2 KB and 500 events, so that nearly every delivery and window used five threads. `bench` checked every answer, and none was wrong:

| Events | Load |
|---|---|
| 3.7 million | 20 keys, `match_device`, and 30% resends within 5 ms |
| 3.7 million | Own stamps, long keys, resends up to 6 s later, and `memory_mb = 24` |
| 2.6 million | A kill, a pause and a wiped disk |

Not tried: a folder of 0.3.0, since no format changes, and a processor that orders writes more weakly than x86.
