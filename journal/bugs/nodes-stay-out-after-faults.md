# Nodes stayed out of work long after the last fault

**Found by.** The simulator. Neither seed showed a lost event or a wrong answer.

**How it showed.** `SelfCheck` took nodes out of work after every fault had healed, since their messages seemed to queue.

| Seed | What happened |
|---|---|
| 77301255 with `--gateways 5`, at b66c62042 | A node stepped aside for the second time 3 s after healing, and took its work back 49 s later |
| 77500030, at 9c09d5abb | Two nodes stepped aside 4 and 9 s after healing, with waits of a second. One was not ready after 120 s |

**Causes.** In the second seed four machines were suspended, for up to 2 s, and their monotonic clocks stood still. A receiver took a message's wait to be how much longer it took than the sender's quickest, and that time rose by only 1 ms in a second.
So such a sender's messages seemed late for a thousand times as long as it was suspended.

The first seed was not traced. But the wait before a node returned doubled with each relapse, up to 64 s, and the node refused events all that time.

**Fix.** [One estimator of delay](../one-estimator-of-delay.md) forgets such a step within 10 s. A node that refuses events now waits at most 16 s before it takes them again.

**Cost.** A node whose trouble comes back every half minute steps aside each time, where it would have stayed out.

**What remains.** A node that is only *spared* is ready and takes events. It still leaves its other work to its neighbours for one to ten minutes, since a machine that is short of cores looks well without it.

**Tests.** `SuspendedSenderTest` replays the second seed. `ImpairedNodesTest.aNodeThatHasRelapsedOftenIsReadyWithinHalfAMinuteOfItsLastTrouble` has the wait.
