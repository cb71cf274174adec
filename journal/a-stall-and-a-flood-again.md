# A stall and a flood on separate machines, again

**The question.** Under 0.4.0, at 2 million events a second on separate machines, a stall of 60 s kept subscribers behind for 56 s more, and a flood of 9 million with a kill delayed windows by 5 s.
Neither run could be judged. Do the changes since then end that, and are the answers right? One machine can't say: its one disk holds 2 million a second, and its nodes share their page cache and their cores.

## Method

448e750ff with a6476602f, TLS and default settings. 18 nodes of eight cores, 96 gateways on 12 machines of four, and 24 generators of four, with the round trips of six regions. The hubs' hosts took under 1% of their cores.
**Each is one run.** 0.4.0's figures are from other machines, with 36 gateways, whose hosts took up to a third. So they show the size of the change, and are no fair pair.

The stall is `recover-stall.json`, 10 s shorter: a node in each hub is killed from second 75 to 135. The flood has the same traffic, rises to 9 million a second from second 50 to 90, and a hub's node is killed from 70 to 80.

## Results

| The stall | 0.4.0 | Now | The bar |
|---|---|---|---|
| Subscribers are current after the restart, s | 56 | 18 | 20: met |
| Shed | 710,000 | 0 | 0: met |
| The three nodes are back, s | 53, 78 and 82 | 35, 44 and 47 | 30: **missed** |
| Copies refused as `overloaded`, in millions | 15.6 | 6.7 | |
| Receipts at the median and p99, ms | | 96/6,787 | |
| Pairs missed | 7% | 6.7% | |
| The largest node, GB | 18 | 16 | |
| Answers | Not judged | Right, 346 million events | |

"Back" is when a node had started from its snapshots, which it needs to be ready. `ready` itself was not polled.

| The flood | 0.4.0 | Now | The bar |
|---|---|---|---|
| The slowest pairs, s | 5.0 | 2.7 | 1.5: **missed** |
| Windows over 1 s | 28 | 16 | |
| Shed, in millions | 99 | 6.4 | |
| Copies refused as `overloaded`, in millions | | 81 | |
| Receipts at the median and p99, ms | | 159/14,549 | |
| Pairs missed | | 37% | |
| The killed node is back, s | 87 | 39 | |
| Answers | Not judged | Right, 507 million events | |

`bench` fails that run, for the shed events alone. Refused events are stamped when they come again, which is why so many pairs were missed.

- **The check can now judge such runs.** It settled 240,000 and 439,000 copies that were in doubt, and none was lost or doubled. That bears out that 0.4.0's two failures were the check's, but does not prove it.
- **The slowest windows of the flood came after it,** in seconds 95 to 99, while the killed node copied its partitions. That was not traced. During the flood the slowest took 1.8 s.
- **London, which lost the node, had the worst receipts:** 4.5 s at the median, against 0.06 to 0.4 elsewhere.

## What went wrong with the check

Behind gateways, a copy in doubt may be in any lane, so the merge reads all lanes from the first doubt on. Over the regions' round trips it read 13 MB a second, and had not ended after five minutes.
With the round trips taken away it read 227, and each run's lanes took one to two minutes. The stall was judged last, after its nodes had been started again on their folders.
