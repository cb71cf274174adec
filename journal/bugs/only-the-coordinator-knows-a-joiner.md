# A restore that waited for an added member could be finished at only one node

**Found by.** An independent tester of the operator's tools, in a rehearsal on real processes.

**How it showed.** The cold store knew a fourth member, which the cluster file lacked. Sent to any node but the first, `recover cold-store` kept waiting without naming that member.
The manual's next step, `recover lost frankfurt-0`, exited with 1: "There is no node 'frankfurt-0'".

**Cause.** Only the coordinator reads the store's changes, and nodes that stand still for a loss take none from each other. The commands took their list of members from the node that they were given.
The two tests of this case both used the first node.

**Fix.** While a loss is unfinished, the commands turn to the node that knows most changes. A first try did that only for a name that was unknown. It let `recover lost` pass, but nothing told the operator whom to name.

**Cost.** One more call for each list, only while nodes differ during a loss.

**Test.** `ColdRestoreTest.aJoinerWithoutAMachineIsGivenUpAtANodeThatHasNotHeardOfIt`.

## A second reading

An independent tester read the change, and reran the case, which held.
