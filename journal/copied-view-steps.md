# A restarted owner copies its views

**The problem.** In [the first soak](soak.md), three of the five owners that restarted or lost a view's files never had their views again. They went through history at 0.4 times the clock's speed, even after the load had ended.
Two of their healthy neighbours, once a few seconds behind, queued with them and fell 80 s behind too. Alerts stayed on time only because one hub was spared.

We first took it for a deadlock, since the nodes were nearly idle. Their threads were waiting for the cold store.

[The design](live-views.md#one-way-to-catch-up) had one way to catch up: make the partials again from the archives. For a view that crosses partitions, *each shard* then has *all* events of the window read, and keeps a tenth of the partials.
With two partitions and two such views, one restart read the cluster's history four times. A feed also turned to the next owner after 1.5 s, while the first went on with its scan. By the counters, that wasted over half of the reading.

| Option | Read for one restart, ten minutes at 750,000 events a second | Verdict |
|---|---|---|
| As it was | about 60 GB | |
| Wait 5 s for an old scan | the same, without the waste | Done. It is all that helps after a restart of every node |
| One scan for all views and shares that are in step | 13 GB | Not built. It still grows with the whole cluster: at 400 nodes, every restart would have every owner read a day |
| A checkpoint on the node's own disk | none, unless the disk is lost | Not built. It is a durable format, and does nothing for a stand-in |
| **Copy the closed steps from another owner of the partition** | 0.2 GB | Chosen |

The figures are estimates, from 29 bytes for each archived event and the size of the steps on disk.

Each step is already kept by itself, to be swept when it leaves the window. The copy feeds the same inbox as partials do, and the feed goes on from where it ends, so nothing behind it changed.
A step of a minute can be too large for one message, and each shard sorts keys in its own secret order. So if the source dies within a step, no other can give the rest. The shard then starts anew without that source.
Steps are kept by themselves for 30 s longer, since a new shard begins a little in the past.

**What it costs.** An owner that copied is no independent witness of those steps. After a restart of all three owners, catching up is as slow as before.

**An owner that was cut off or paused had the same problem,** since its shards live on. After an hour away, each would have had that hour of all events read, even for a view of ten minutes.
A shard that was current, and could gain a minute or a tenth of its window, now asks the other owners for a recent step (`Overtaking`). If one has it, the shard starts anew with a copy.
After a pause of 115 s in the rig below, the nearest owner read 6.3 million events in all with this, and 10.9 million without. Catching up took about 11 s and 15 s. That is one run of each.
To start anew without asking would be simpler. But after a stall of the whole cluster, all three owners would throw their windows away together.

**On real processes.** Six nodes took 16,000 events a second, with three views of 100 to 300 MB a node. We killed, emptied and paused owners, killed one source during a copy, and replaced a `HAVING`.
Each owner had its views within 6 to 17 s of its start, and the audit gave exactly the 19,451 alerts that the subscribers got. Seeds find the plants `open-step-is-copied` and `copied-step-counts-twice` within 14 tries.
