# The proof on separate machines

**The question.** Does the release archive, with TLS and default settings, meet each aim behind 400 gateways: in calm for 600 windows, with five views and scorers, through faults until all are whole, and at the peak with a kill?
[Earlier runs](where-the-time-goes.md) were shorter, had no views, and stopped looking before all were whole. One machine holds neither the load nor the gateways.

## A smaller trial first

Two things must be known before the full run, and need only 36 nodes, 60 gateways and 24 generators:

1. Do five views and their scorers hold at 2 million events a second, and how fast do they fill the disks? One machine has held only a quarter of that.
2. Are 36 nodes quicker than 18 at that load? Each would do half the work, but a window would wait for twice the lanes.

**A question that followed.** In that trial the views fell half a minute behind while a third of the cores were idle. Is the pacer the cause? It needs nodes with eight noisy cores each, so 18 nodes take half the load, with and without a change to it.
