# The owner on columns, with one way out of memory

**Problem.** An owner handled one event at a time, and had nine ways out of memory: among them a second owner
for previews, parked keys, postponed events and recounting. It still ran out of heap, in a stall and while
catching up. Each way had its own reader, and they met in combinations that no test had.

## Choices

**Pages are columns.** `Intake` gathers at least 256 events across runs, since a large fleet has two events to a
run, and passes over them in four loops: probe the ids, confirm the matches, append to each window's page and
add to its totals, and let `Deduplicator` decide between true repeats. Matches are confirmed together, so that
their cache misses overlap.

**The table of ids** is 512 small tables that grow one by one. A slot has 8 bytes: 41 bits of a hash with a
secret seed, and the way to the event. A match is only a candidate, and the bytes decide. 15 million ids took
217 MB, or 14.5 bytes each, against 23 before.

**One way out.** What does not fit the owner's share of the node's budget is written as a sorted `Run` to one
scratch file: ids by hash, and the lists of pages and of dropped events by window. `MemoryEvictor` frees whichever
of pages, ids, totals and filters is largest. A spilled table of ids leaves a Bloom filter, and only runs near in
time are asked. Totals are a cache: a window that has lost them is counted from its pages by `CountFromPages`,
which is the one slow path, for final and provisional answers alike.

So a stall needs no second owner. The one owner reads on to the present, a saved event can be looked up, and
provisional results have no hole in them.

**The archive** has the same pages, with each key written once, and finals packed beside their digest. Events of
the benchmark take 14.9 bytes and their finals 2.2 (with UUIDs 18.9, and in runs of two 20.3). `Format8Archive` reads
the older records. `IndexedResults` encodes a window's finals once for all readers.

## Rejected

- A fixed table that finds an event by its time, as the prototype had. It can neither grow nor spill.
- Sorting each window. Only the join needs an order.
- The lanes' block writer for pages: it reorders rows, and the table of ids points at rows.
- A general compressor for finals. Packing their columns already meets the aim.

## How we know that it answers as before

Commit dae8f145 runs the new owner beside the old in the simulator, and compares every final and its digest. They
were equal in 240 seeds. The simulator draws budgets that force the slow path.

## What went wrong

- The first version let feeds and snapshots go on fetching while the disk refused to spill. `SnapshotTest` found it.
- The simulator damaged scratch files by their old name, and so for a while damaged none. Nothing failed.

## What it did not bring

- **Speed.** The new owner costs about what the old did, and the prototype's 152 ns was not reached. Below are both, run at the same time on
  the same events, in CPU ns for each. The machine was busy, and runs differ by more than the two sides do. The archive is left out: it now takes 25 to 65 more.
  The profile is flat, and its largest item is the probe of the table of ids. In short runs the join's sorts cost four times as much.

  | Events | Old | New |
  |---|---|---|
  | As in the benchmark, four times | 244, 435, 302, 361 | 302, 391, 299, 359 |
  | 30% resends | 455 | 398 |
  | Runs of two, and of one | 528, 620 | 497, 531 |
  | UUIDs, three times | 280, 284, 352 | 323, 242, 340 |
  | Keys longer by 40 bytes | 441 | 385 |
  | `match_device` | 517 | 459 |
  | One key | 242 | 221 |

- **A smaller engine.** The owner, windows and join gained 5,246 lines and lost 5,363.
- The slow path counts in rounds when a window's keys don't fit, and so is quadratic in them.
- An owner that restarts in a stall is not current until it has read the whole backlog.
