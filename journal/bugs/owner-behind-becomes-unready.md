# An owner that was far behind took its node out of the load balancer

**Found by.** A developer who traced why a fresh read failed just after a stall.

**How it showed.** [An owner that is behind](status-hides-an-owner-behind.md) was to stay `ready`, and did for 15 s. It then started its partitions again from a snapshot, and `/readyz` gave 503 until that was copied, although the node saved events throughout.

**Cause.** Being ready asked whether the partitions that the node had at its start are caught up, also when they had been once.

**Fix.** Once a node has given finals, its partitions decide only whether it is `whole`. `status` names it as `owner-behind` while they start again.

**Cost.** `ready` no longer says that the node's own finals are current. `whole`, which rolling restarts go by, is false in the same cases as before.

**Test.** `DiagnosisTest.anOwnerThatStartsItsPartitionsAgainStaysReadyButIsNotWhole`.

**A second reading.** An emptied node that started in a stall already counted as having given finals, before it had ever been ready. If its partitions then start again, it may be ready before its first final. It is not whole meanwhile, so this was left.
