# Full nodes that had been stopped made all others refuse events for good

**How it showed.** Two of five disks were full, so all nodes refused events. The two nodes were stopped, one after the other, and stand-ins took their places.
Finals went on, but the three sound nodes still answered `disk-full`, until one of the others came back with room or was removed.

**Found by.** Reading [the fix that made all nodes refuse](lanes-used-up-each-others-reserves.md) for what ends that state, and then a test.

**Cause.** A node's last word about its disk stands for as long as it is away.

**Fix.** A node that is away does not count as full, since it has no reserve in use. It still counts as out.

**Test.** `ImpairedNodesTest.fullNodesThatHaveBeenStoppedAndReplacedMakeNoOtherRefuse`.
