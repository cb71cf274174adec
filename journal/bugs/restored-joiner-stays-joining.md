# A joining node stayed joining after a restore

**How it showed.** Most holders of a joining node's lane were restored from backups that were taken before its first entry. Finals flowed once the loss was accepted, but that node never joined.

**Found by.** The simulated disasters: 2 of 260 seeds in which each disaster struck during a change of members.

**Cause.** A copied folder can't know that its lane never ran, so the holders waited for a record. The plan for the record saw no entry anywhere, took the lane for new, and did not end it.

**Fix.** A node's report says whether its log is from a copied folder, and the plan then assumes what the holders do (`LaneRemains.hasLived`).

**Test.** Only the seeds' rule `RECOVERY`.
