# The proof on separate machines

**The question.** Does the release archive, with TLS and default settings, meet each aim behind 400 gateways: in calm for 600 windows, with five views and scorers, through faults until all are whole, and at the peak with a kill?
[Earlier runs](where-the-time-goes.md) were shorter, had no views, and stopped looking before all were whole. One machine holds neither the load nor the gateways.

## A smaller trial first

Two things must be known before the full run, and need only 36 nodes, 60 gateways and 24 generators:

1. Do five views and their scorers hold at 2 million events a second, and how fast do they fill the disks? One machine has held only a quarter of that.
2. Are 36 nodes quicker than 18 at that load? Each would do half the work, but a window would wait for twice the lanes.

The code was b66c62042, and the method [that of the earlier runs](where-the-time-goes.md#method). The three ran once each, on the same machines. Times are in ms, as median/p99. Nothing was shed or refused as `overloaded`, and no answer was wrong.

| 60 gateways, 2 million a second | Hubs' cores waited for the host: mean, worst machine | Totals | Pairs | Receipts | Pairs missed | CPU s per million; of that, gateways |
|---|---|---|---|---|---|---|
| 36 nodes, 70 windows | 5%, 18% | 181/278 | 219/281 | 93/139 | 1.0% | 9.9; 1.9 |
| 36 nodes with five views and 20,000 fresh reads a second, 125 windows | 14%, 54% | 248/543 | 306/807 | 101/207 | 4.3% | 30.2; 1.7 |
| 18 nodes, 70 windows | 15%, 32% | 227/322 | 283/527 | 98/167 | 1.6% | 8.3; 1.9 |

- **36 nodes were quicker, for a fifth more CPU,** so the full run has 36. A hub's node filled its disk by 20 MB a second, and by 40 with views.
- **A gateway's cost hardly depends on its load.** One took 6.4% of a core for 33,000 events a second here, and 4.2% for 5,000 in the earlier runs.
- **The views did not hold.** Alerts came 26 s late at the median, and 95% of fresh reads failed, while a third of the hubs' cores were idle. Those are [a story of their own](views-under-reads.md).
