# A node behind a slow link is not replaced, and delays all finals

**Open.** No answer is wrong.

**How it shows.** All that one of six simulated nodes sends takes 200 ms longer. Totals then take 467 ms in place of 227, for as long as that lasts, and no lane changes its holders.

**Found by.** [The work on impaired nodes](../impaired-nodes.md#what-is-left), which lists further cases. One is that no node is replaced while over a third are in trouble.

**Cause.** A node judges only its own disk and loop. Its followers still hear from it steadily, so they elect nobody, and every window waits for its lane.

**Fix.** One was built and not kept: the delay that a node's peers share (`OwnDelay`) counted like a late loop. The node was then replaced, and over six seeds totals took 262 ms in place of 452, against 261 in health.
But it also refused events for as long as its link was slow, 500 from the tenth second on in one run, where it had refused none. And by reading, that delay can't tell a slow link from round trips that the cluster file understates, or from a queue under overload, where stand-ins would add to the load.
A fix that can stay needs each peer's least round trip as its measure, a trouble of its own in gossip and status, and runs under overload on real processes.

**Test.** `ImpairedFinalsTest.finalsAreSoonBackThoughOneNodesLinkIsSlow`, which is expected to fail.
