# A node behind a slow link is not replaced, and delays all finals

**Fixed.** No answer was wrong.

**How it showed.** All that one of six simulated nodes sends takes 200 ms longer. Totals then take 467 ms in place of 227, for as long as that lasts, and no lane changes its holders.

**Found by.** [The work on impaired nodes](../impaired-nodes.md#what-is-left), which lists further cases. One is that no node is replaced while over a third are in trouble.

**Cause.** A node judged only its own disk and loop. Its followers still heard from it steadily, so they elected nobody, and every window waited for its lane.

**Fix.** A first one was built and not kept: the delay that a node's peers share (`OwnDelay`) counted like a late loop. The node was then replaced, and over six seeds totals took 262 ms in place of 452, against 261 in health.
But it also refused events for as long as its link was slow, 500 from the tenth second on in one run, where it had refused none. And by reading, that delay can't tell a slow link from round trips that the cluster file understates, or from a queue under overload, where stand-ins would add to the load.
The one that stayed is [`LinkDelay`](../slow-nodes-in-small-regions.md). It keeps the refusals, since finals can't be quick while that node leads a lane. The limit of a third is stated in the guarantees.

**Tests.** `ImpairedFinalsTest.finalsAreSoonBackThoughOneNodesLinkIsSlow`, and `SmallRegionsTest`.
