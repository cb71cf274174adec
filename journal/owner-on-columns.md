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

- **Little speed that we could show.** Alone, on a busy machine, an owner took 190 to 290 ns to take an event in, 45 to 75 for
  the join and 35 to 55 for the archive. The prototype's 152 ns in all was not reached. The profile is flat: its
  largest item is the probe of the table of ids. In runs of two, the join's sorts cost 250 to 310 ns.
- **A smaller engine.** The owner, windows and join gained 5,246 lines and lost 5,363.
- The slow path counts in rounds when a window's keys don't fit, and so is quadratic in them.
- An owner that restarts in a stall is not current until it has read the whole backlog.
