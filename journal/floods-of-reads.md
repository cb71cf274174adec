# Floods of reads

Tokens took turns on each loop, but reads could still delay finals in three ways:

1. Each partition has several workers for reads, and the kernel gives each as much as the loop that finals wait for.
2. A token's calls were one queue. On a cluster without tokens, events and subscriptions waited behind every read.
3. HTTP streams and posted events shared their threads with reads, first come, first served.

All figures are from `bench/probes/scorers`: three nodes on four cores, 170,000 events a second, 140,000 of them on one key, and 6 or 7 windows for each row.
Before, the probe ran on the nodes' cores, and after, on others, so the columns overstate the gain. Without reads, the median final took 30 to 31 ms in both.

| Reads | Before: answered a second; finals, median and most | After |
|---|---|---|
| Open results, 1,000 a second | 863, at 593 ms; 36, 47 | |
| Open results, 15,000 a second | | 14,951, at 17 ms; 31, 38 |
| A flood of open results | | 68,231; 33, 36 |
| of totals, one key in each ask | 141,163; 34, 36 | 152,786; 31, 32 |
| of pages of pairs | 1,070; 64, 191 | 1,537; 32, 38 |
| of pages of events | | 678; 33, 36 |
| of stored finals | | 529; 33, 37 |
| of 1,000 totals over HTTP | | 995,799 keys; 34, 42 |
| of whole open windows over HTTP | | 10; 34, 38 |

## Shared counts

A count is a pass over the window, whether for one key or for thousands. Sharing it among reads of the *same* key would have helped only the busiest.
So all reads of a window that wait together share the next count. None gets a count that began before it came, so an owner's answers never go back.
A cache of the last count would be cheaper still, but would break that. While reads keep coming, a rest of three times the count, 20 ms at most, lets them gather.

## A share of the cores

Workers charge their thread's CPU time between pages, and sleep while reads are over a third of the cores. Two other ways were rejected on paper.
A lower priority needs a JVM flag, and a starved thread holds up every safepoint. Holding reads back only near a window's end would leave receipts and scorers unprotected.

The price is that a long read on an idle two-core node takes up to half as long again.

With shared counts and the share alone, and the probe on the nodes' cores, a flood of pairs left finals at 46 ms, and 1,000-key reads over HTTP at 1,030 ms.
The turns on the loops and the readers' own pool came next. They were not timed apart from moving the probe, which was itself short of CPU and memory in that run.

## What is left

A reader whose answers are late asks the other owners too, and then again, which triples an overload. In that same run, 15,000 results a second fell to 1,364 and did not recover within the phase.
Such asks [now have a budget](bugs/read-retry-collapse.md).
