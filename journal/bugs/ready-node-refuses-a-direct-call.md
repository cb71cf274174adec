# A node that says it is ready refuses the first call that comes to it directly

**Found by** the design of [sparing sluggish nodes](../noisy-hosts.md), which accepted it.

**How it showed.** A sluggish node whose only producers are gateways gives its lane away, and stays ready. An event, a hold or a statement that then comes directly is `unavailable` for some seconds, while it takes the lane back. Clients go to another node, so nothing is lost.

**Cause.** Only a lane's home takes events, and only while it leads.

**Why it is open.** No fix was built. Calling the node unready would make a load balancer drop it, and raise an alert, for a routine state. Keeping the batch until the lane is back would take longer than a client needs to turn to another node, and its stamp would be late. What is left is to pass the call on to a neighbour, as a gateway does.

**Test.** `SluggishBehindGatewaysTest.whileItIsReadyItTakesTheFirstEventThatComesDirectly`, which is expected to fail.
