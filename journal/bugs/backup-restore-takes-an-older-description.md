# A restore from backups gives up stored finals if the store has lost a description

**Open.** No fix was tried, and it has no test yet.

**How it shows.** Backups are taken, a loss is accepted, and a payment of 900 becomes final and is uploaded. The nodes die, and the store loses its newest description. `restore --accept-loss` from the backups exits with 0, and that window is incomplete with 0.

**Found by.** An independent tester of the operator's tools, on real processes, who attacked [the earlier fix](restore-takes-an-older-description.md).

**Cause, by reading.** That check is only in `StoredCluster.find`, which nodes don't call.

**Not tried yet.** Recording no loss while the manifests know of a later one than both the description and the nodes. The manual's steps for taking a store back move `cluster/` away, and must still work.
