# A node behind a slow link is not replaced, and delays all finals

**Open.** No answer is wrong.

**How it shows.** All that one of six simulated nodes sends takes 200 ms longer. Totals then take 467 ms in place of 227, for as long as that lasts, and no lane changes its holders.

**Found by.** [The work on impaired nodes](../impaired-nodes.md#what-is-left), which lists further cases. One is that no node is replaced while over a third are in trouble.

**Cause.** A node judges only its own disk and loop. Its followers still hear from it steadily, so they elect nobody, and every window waits for its lane.

**Fix.** Not tried. A node can measure its delay to its peers, but can't tell a slow link from round trips that the cluster file understates, or from a queue under overload, where stand-ins would add to the load.

**Test.** `ImpairedFinalsTest.finalsAreSoonBackThoughOneNodesLinkIsSlow`, which is expected to fail.
