# Subscribers beside an owner that has stepped aside

**The problem.** On 400 machines the hubs' owners had totals 148 to 182 ms after a window's end, and subscribers only after 240 to 255 ms, in the hubs too.
An eighth of each hub was out as [sluggish](sluggish-nodes.md). One partition from a far hub makes the whole window that late.

**Our first guess was wrong:** that subscribers never ask stand-ins. They do, and a dead owner's stand-in serves them as quickly as ever. But readers put an *impaired* owner last, though it goes on computing.
The far owner then came first and was never late by its own standard, so nothing made a reader look further. That happened in two ways.

1. **The stand-in is still catching up.** Simulated, that takes a moment. In 220 windows on the real machines, 40 snapshots took 10 s at the median and up to 26 s, and 156 of the windows fell into one.
2. **A former stand-in hides the new one, for good.** A reader looked for stand-ins only if it knew fewer than three sound nodes. It never asks one in the farthest hub, so it never hears that that one has stopped, and went on counting it.

Reading showed a third gap, which simulated clients don't have. A node told a Java client of its trouble only at the next ask, and a follower may not ask for 30 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The impaired owner passes reads to its stand-in | The slow node stays on the way, and during the snapshot there is nobody to pass them to |
| Ask the impaired owner only while the stand-in declines | It spares that owner a push for each window, but a stand-in that has just caught up may be the slower |
| Let names expire | Through a long outage each client would ask node after node, and connect to them all |
| **Race the impaired owner, and look for stand-ins by region** | For a window that is not yet due it keeps its place, but does not count as one of the two owners. A reader searches until the region has a sound node, or some node leaves the troubled one out. A push also brings word of trouble |

## Figures

`SubscriberInHubTest`: 24 simulated nodes without load, and a Java client and a stream in us-west. Each cell is the slowest totals of five windows, in ms. Calm is the roofline.

| | Before | The race alone | All |
|---|---|---|---|
| Calm | 199 | 199 | 199 |
| The owner is away, also after an earlier stand-in in Singapore | 199 | 199 | 199 |
| It is impaired, and its stand-in catches up | 280 | not run | 199 |
| It is impaired and starved, after an earlier stand-in in Singapore | 280 | 257 | 199 |
| It is impaired, and then dies | 227 | 226 | 199 |

In the last row the client forgot the trouble with the connection, and gave the owner its usual 30 ms. Now a stand-in is asked together with the owner beside it, until it says that it has stopped.
The price of it all is a third stream for such a partition, and an impaired node keeps its followers.

## What is left

This was not run on the 400 machines, so how much of their delay it explains is an inference. The 64 windows outside any snapshot were hardly quicker there: 289 ms at the median in the last region, against 296.
So the first cause alone does not explain it. The other two leave no trace in the nodes' logs.
While a *dead* owner's stand-in copies its snapshot, only a far hub has the partition.
