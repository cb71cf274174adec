# Counting pairs before the window ends

Pairs need a frontier only 10 ms and half a stamp beyond that of totals. Why did they come 105 to 155 ms later?

## The problem

That was on 18 machines of eight cores, at 2 million events a second. A profile put the join at 11% of a hub node's CPU, which is 60 ms for each partition and window. All of it began when the frontier had passed the window's last authorization.
On one machine, a trace showed the same: 57 to 71 ms from the join's start to its end.

## The options

| Option | Verdict |
|---|---|
| More threads for the join | It helps one hot partition. With even traffic all partitions count at the same moment, while their totals are being sent, and the slowest thread decides |
| Join each event as it comes, on the partition's loop | Not built. A later copy can still displace an event, and that loop limits a hot key |
| **Count what the frontier has settled, in a few jobs** | Chosen |

`RunningJoin` takes the authorizations whose reach is behind the frontier. `EarlyPairs` runs it each time the frontier has gone half of the way that was left: at 500, 750, 875 and 940 ms.
At the end about a tenth of the events are left, and the encoding of every key. Whenever it is short of memory, or a page has gone to the disk, it gives up, and the window is counted as before.

Two things stood in the way.

- **A job must not read an open window's keys,** since the loop adds to them. The window's own pages have each event's row, but those of the window before do not. So the first 20 or 30 ms wait for the end too.
- **A digest has the signals within the span of all of a key's authorizations,** and that span is not known yet. But it only grows. A signal that is outside it so far is noted, in 32 bytes, and judged again at the end.

## Figures

Six nodes in one process on four cores, two partitions with 125,000 events a second each, one run of each. The join after the frontier took 16 ms at the median before, and 5 after.
Pairs followed totals by 44 ms, and then by 23. CPU s per million were 8.5 and 8.6.
With 400 gateways and 18 nodes [on one machine](timely-collections.md#on-one-machine), that join fell from 41 to 45 ms to 8 to 11. Pairs followed totals by 30 to 39 ms, in place of 71 to 80.

## What is left

The step at 25 ms, or at 40 if a stamp at the window's end is over 30 ms wide. Then each key's result is copied, digested and cut for its readers.

## A second reading

It found no wrong answer. It went through the borders of head, jobs and tail, jobs that are run again, dropped totals, and verdicts that change beside a running job.
Six real nodes in one process took 5.6 million copies twice, with a tenth of resends, a cut and widened clocks: once with `match_device`, and once with `memory_mb=24` and `within=100ms`.
`bench` and the audit found every final right, and so did 120 new seeds. It did not compare digests with 0.3.0's, or kill a process.

One thing was changed. These jobs have one thread, and a join takes 130 ns an event with `match_device` and 300 with own stamps. So by computation a key with 3 to 8 million events a second would fill that thread, and its finals would wait for a job whose work is then thrown away.
A partition with over 1.2 million a second, on four cores or more, now leaves its pairs to [several threads](threads-in-a-partition.md) at the window's end.
That was most of the pairs' wait at the peak, and [has since been replaced](the-owners-last-steps.md).
