# Gateways passed on one node's refusals, while its neighbours had room

Nothing was lost or wrong.

**Found by.** [A run at the peak on separate machines](../what-a-window-waits-for.md), in which other merchants than the busy one got 232,000 refusals.

**How it showed.** In the timed minute only one node logged that it refused events: the one that had been killed, six seconds after its start. Two of its neighbours lost their lanes in the same second. Refusals for late commits are not logged, so those may have had a part.

**Cause.** A gateway took `overloaded` for the state of the whole cluster, and gave it to the producer. But a limit belongs to one lane. A node that has just got its gateways back sees a steep rise, and so limits itself at the first long wait, where the others bear it.

**Fix.** A batch that is refused as a whole goes once to a node of the same region that has refused none for 2 s. The gateway does not move, since a flood would then herd all gateways onto the last node that is open. Refusals of single keys go to the producer as before.

**Cost.** In a flood on all lanes, each gateway sends a round trip's worth of batches twice, for each neighbour and every 2 s.

**Test.** `OverloadBehindGatewaysTest`. It makes a lane refuse by giving it little memory, and not by a restart. That this ends the refusals at the peak is not shown by it.

**A second reading** found nothing to mend. A node gives this refusal before it has taken any event of the batch, and the neighbour judges the gateway's stamp by its own frontier.
In two runs on real processes, the gateways' nodes had slow disks, and were paused, stopped and lost power. All 4.8 million events that counted agreed with the receipts, stamps included.
The first run was starved of cores, and redirected 4,419 batches. The second redirected only 15. The counter does not tell these from batches that were redirected for other refusals.
