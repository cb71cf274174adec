# The Java client took another node's `frontier-passed` for the answer of the node with the hold

**How it showed.** Three healthy nodes, a hold on one, and a backlog of 2,000,000 stamped events sent to it with `send(node, event)`. About a quarter were refused for good as `frontier-passed`, though the hold
covered them all along. A pause of 1 s did the same to a third of a trickle.

**Found by.** A tester, on real processes.

**Cause.** A batch goes to another node whenever its own has no room, is slow or refuses. That node has no hold, and its `frontier-passed` was taken as the end, although it tells only of that node's frontier.

**Fix.** If the caller has named a node, only that node's `frontier-passed` is final, for as long as it is a member. Events that another's frontier has passed are then sent only to the named one,
whenever it has room. If their time runs out, the receipt is one that allows a retry. `send(event)` names no node, and is as before.

**Test.** `JavaClientTest.anotherNodesFrontierDoesNotRefuseAnEventForTheChosenNode`. On the real nodes, all 2,000,000 events and the whole trickle are now saved.

**Cost.** While the named node is away, an event that is really too late gets no final refusal. It keeps its batch waiting for the client's whole deadline, and is then `unavailable` or `overloaded`.
