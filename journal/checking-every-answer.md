# Checking every answer

**Problem.** `bench` must hold every final against its own record of receipts, and must not be what
is measured. A minute at the target rate is 120 million events, and five minutes on many machines
are 600 million, whose records must then be carried to one place.

## Options

| | cost while measuring | catches |
|---|---|---|
| Keep each event and its stamp | 28 bytes an event before the stamp: over 3 GB a minute | everything |
| Keep running totals for each key and window | a table update for each event; a late, earlier copy means undoing one | no pairs |
| Replay the lanes, as `audit` does | none | no event that was confirmed and then lost |
| **Make the events again, and keep one stamp for each batch** | 16 bytes a batch | everything |

Only the last was built; the others were ruled out by this arithmetic.

## How it works

An event is a pure function of the seed and a serial number, and its id is that number, scrambled.
A batch's plain events share a stamp, so the ledger keeps one for each node and tick, and single
stamps for the few resent or late events. Subscribers put blocks in a scratch file unread. After the
cluster has stopped, each window is made again on its own core, totalled as `reference/results.py`
does, and compared with all reports of it. Large keys' pairs are counted from sorted ends.

**Copies in doubt.** An attempt without a receipt may have been saved under a stamp that we never
saw, and that copy may be the one that counts. Allowing either answer would hide real bugs, just
where they are likeliest. So those ids, and only those, are looked up in the lane of the node that
they were sent to, and their content is compared with what was sent. What is found only joins the
receipts, and the earliest copy wins, so the disks can never excuse a lost event. On many machines
the cluster is asked instead, about one event of each batch.

**Provisional totals** don't say what they include. The watched keys have about four authorizations
a window, so the count and the sum tell which are in.

**True time** is the stamp less the node's known simulated error. That makes "the true sum lies
within its bounds" a test of the rules more than of the clocks, so each stamp must also touch the
stretch between our sending and its receipt, which needs no model.

## Measured

All on a 32-core machine that was crowded with other work, at a load average of 60 to 190.

- Making and encoding an event took 134 to 199 ns of CPU at 6 nodes, and 309 ns at 400, for
  `steady.json` scaled to 10 million a second.
- `failures.json` at 24 nodes and 100,000 a second left 15,101 copies in doubt. Looking them up and
  checking 15.7 million events in 2.5 million results took 12 s.
- Working out 55 million events' finals took 86 CPU seconds, a third of it in the kernel.
- The ledger of five minutes at 400 nodes, 15 million batches, took 27 MB in the parts' files. Those
  stamps were made up, with a millisecond of random delay.
- With the clocks of `steady.json` at 24 nodes, 14% of events straddled an edge, and 5.4% were
  filed outside their true window.

## What went wrong

- We took doubts to be rare. Two overloaded runs left 27 and 23 million, and their checks took 38
  and 128 s. They were still exact, but time and memory grow with the doubts.
- ZGC keeps the generator's pauses out of the times, but with a large heap it warned on stdout,
  where only the JSON line belongs. The launcher now moves the JVM's own log.
