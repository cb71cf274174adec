# If the cold store has lost its newest description, a restore takes an older one

**Open** if the two differ only in statements or members.

**Found by.** An independent tester, on real processes.

**How it showed.** The newest object in `cluster/` was lost, and no upload followed. The audit passed, and so did the restore. If that description had an accepted loss, all that was stored since became incomplete.
If it had `ADD card`, that field's values later showed under the next field's name.

**Cause.** Readers take the highest rank that is listed, and nothing tied that to the manifests.

**Fix.** Manifests have the times of the losses that cut them. `restore --cold` and `audit --cold` read those of up to eight series, and refuse a store if one has a later loss than the description.

**What stays open.** A manifest does not say which statements or members its writer knew. It would have to name its description's rank, which changes its format, and was not tried.
Nodes that are restored from backups, with `restore --accept-loss`, do not make this check.

**Tests.** `AcceptedLossAuditTest.aStoreThatHasLostTheDescriptionWithTheLossIsNeitherAuditedNorRestored`. `norIsOneThatHasLostTheDescriptionWithAField` is expected to fail.

**Cost.** Up to 16 more requests. If that object can't be put back, such a store can no longer be restored by itself.
