# Hubs and columns on 400 machines

## The questions

Nothing has run on separate machines since [columns](columns.md), [five holders](five-holders.md) and [hubs](placement.md). One machine with 32 cores runs 48 nodes at the customer's load for each.
It can't run 400 at that load, its regions of eight narrow their clocks badly, and it loses no packets. So these need machines:

1. **What do the median and the slowest windows take** with `everyday.json` on 400 nodes, and do the late ones coincide with retransmissions, collections, or neither?
   The tail grows with the number of connections, so a smaller cluster would not say.
2. **What gives out first** on the way to 10 million events a second? Half of the nodes now do all of the owners' work, and one thread has the busiest merchant.
