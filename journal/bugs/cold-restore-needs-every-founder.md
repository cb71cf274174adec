# A restore from the cold store never ended if one founder had no machine

**Found by.** An independent tester of the operator's tools, at a7b1cbc49.

**How it showed.** Four founders lost their disks, and three started empty. `recover cold-store` repeated "Every node must run". The manual's next step, `recover lost`, showed a plan and then waited for nodes that ran.

**Cause.** Empty nodes took the stored identity by the poll that founds a cluster, which needs every member. Without an identity no loss can be recorded, and so no member be given up.

**Fix.** A founding needs every member, since a silent one may have data that the new cluster would pass over. Taking a stored identity begins no lane: it only makes the nodes empty members of that cluster.
So that poll now goes on without members that stay silent for its 5 s. The record of the loss still needs each member, or the operator's word that it is gone. `recover lost` refuses nodes that belong to no cluster, and names `cold-store`.

**Test.** `ColdRestoreTest.aFounderWithoutAMachineIsGivenUpOnceTheOthersHaveTheStoredIdentity`.

## A second reading

`ColdRestoreTest` and `LostDisksTest` passed on real processes, all 19 cases.
