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
