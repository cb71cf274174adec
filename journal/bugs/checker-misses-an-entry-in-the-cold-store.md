# The simulator looked only on disks for the entry of a late receipt

**How it showed.** Seed 77200268 with `--cold`, at b66c62042: a saved event was "not synced on 3" holders.

**Cause.** The check was wrong. The lane's leader was suspended with its followers' reports unread, for 28 hours of simulated time. It gave the receipt when it woke.
By then the others had uploaded the entry, and deleted their files, since `keep_local` was 0. The check excused such an entry only if `keep` had removed it.

**Fix.** If the disks lack the entry of a receipt, the cold store's newest manifests must have it. The check that entries stay synced has the same rule.

## A second reading

The store excuses only an entry that is already in the lane's history, and each of those was found synced on its voters when it was first read. A receipt for anything else fails as before.
**Only read:** after an accepted loss, the same number may name another entry in the store. That could excuse only a copy which had been committed before the loss, with the same stamp.
