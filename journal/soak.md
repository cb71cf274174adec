# Half an hour of faults on 30 machines

## The question

**Does a cluster with views and an S3 store last, at the peak's load for each node, with a fault every half minute?** Nothing saved may be lost, finals and alerts must agree with the audit of the store,
an early checkpoint must still hold, and memory and disks must be flat. 99% of windows should be final within 1 s.

One machine can't say. Its processes share a page cache and a clock, so it has no real power cut and no real step of one node's clock, and 30 nodes at this load need more cores and disk than it has.
Thirty is the smallest number at which a hub has spare nodes to stand in.

## The rig

Thirty virtual machines with two cores and 8 GB ran one node each, with TLS, tokens, `keep_local = "3m"` and the delays of `regions.json` between them. Six more ran `soak.json`: 750,000 events a second, a fifth for one merchant, and five views.
Five ran MinIO as one store, with no added delay. Traffic goes through tunnels that use the machines' own cores, and some machines lost 40% of their time to other tenants.

## A first run, of 13 minutes

Commit bac896f7, with 16 chosen faults from the fourth minute on. We ran it early to find bugs, and it did.

All results of 586 million events were right, and all subscribers got the same 248,792 alerts. Totals took 314 ms at the median, 1,101 at p99 and 2,302 at worst. Twelve of 740 windows took over 1 s.

- **[Restarted owners never got their views back.](copied-view-steps.md)**
- **The busiest merchant's owner needed 407 s to start from a snapshot** after a power cut of 10 s. Others took 23 to 118 s. Ten of the late windows came when a second of its owners was cut off meanwhile, or just after.
- Healthy nodes refused 310,529 events as `overloaded`, often at the moment when a peer died.
- `checkpoint --url` took 85 s.
- An audit of the first two minutes passed, with the checkpoint. It took 204 s for 78 million copies, on about one of its three cores.

Our own mistake: each generator named another endpoint of the store, so `bench merge` took their files for different runs. We made that one setting equal in the files.

## The full run

The release archive of 74925a52, on new machines. From the second minute on, 57 faults were drawn at random, each for a random node:
9 power cuts that dropped unsynced writes, 4 pauses, 11 one-way cuts, 3 slow disks, 3 full disks, 7 steps of a clock, 8 machines replaced by empty ones, and 12 folders replaced by a copy taken while they ran.
Most lasted 10 to 15 s. The next often came before the last victim had caught up. No operator acted, beyond starting the nodes again.

| | Result |
|---|---|
| Against the producers' receipts | 1,335,508,228 events and 207,610,674 results: none wrong, lost or doubled, and nothing shed |
| The audit of the store, in 15 parts | Every stored final and event matches |
| The audit of the views, in 3 parts | All 940,955 alerts that subscribers got match, and none is missing |
| A checkpoint from the 66th second | Holds. Making it took 12 s |
| Totals: median, p99, worst | 280, 640, 1,097 ms |
| Pairs | 399, 734, 1,156 ms |
| Alerts | 485, 812, 1,304 ms |
| Receipts | 89, 186, 1,426 ms |
| Windows over 1 s | 1 of 1,740. It ended just as a hub node stopped hearing the others, while they still heard it |
| A restarted owner's views were current after | about 30 s, and 60 at worst |
| The store | 47 bytes an event. It was at most 266 s behind |

| A hub node: the median, and in brackets the largest, in MB | Minutes 5 to 10 | 15 to 20 | 25 to 30 |
|---|---|---|---|
| Resident memory | 1,813 (4,602) | 2,039 (4,648) | 2,122 (4,594) |
| Logs and archives | 2,251 (4,011) | 2,400 (4,614) | 2,468 (4,137) |
| Views' files | 397 (678) | 753 (874) | 991 (1,413) |

**So it lasts, but is only nearly flat.** Two of the views have windows of an hour and a day, so their files had to grow throughout. Memory grew by 2% in every five minutes towards the end, and half an hour can't show that this ends.
The largest processes were the busiest merchant's owners after a restart, whose heaps had grown for the replay and stayed so.

**What was still wrong.**

- 337,517 copies were refused as `overloaded` and sent again, though two of every three owners were fine. [One likely cause](steering-by-the-wait.md) has been mended since.
- The busiest merchant's owners spent 32 to 47 s on a snapshot before they gave it up and read the lanes.
- One sampled authorization took 13.7 s to be read as final. We did not trace it.
- The audits took nine minutes, and mostly waited for the store.
