# The upgrade turned finals incomplete if 926ea8bf had lost a lane

**Found by.** An independent tester of upgrades, with both releases as real processes.

**How it showed.** After the loss of three disks of six, 926ea8bf served every earlier window from its archives. After the upgrade, 120 of 120 were incomplete.

**Cause.** Each folder turned the old file of losses into a record by itself, from the lost entries' times alone. It can't know what other nodes' archives have.

| Option | Why not |
|---|---|
| Each folder adds its own archives, and the records merge | Owners compute a missing window as incomplete. A node that starts later could then make that final |
| Never call those windows incomplete | One that no archive has would give 503 until an operator accepts the loss a second time |
| **One more record, made by all members** | Chosen. `Remains.incompleteWithout` then names the windows, as for any loss |

**Fix.** The first start on a folder of format 8 keeps those windows from being computed, and calls none of them incomplete. Once every member runs with its data, the first one asks for a record that ends no lane. No node is `whole` before that.

**What stays incomplete.** The old release computed the windows after a lost tail from what was left, and could count a resend twice for two horizons. Nothing shows which of those finals are right.
Folders on which 0.2.0 has run keep its labels, since its owners may have stored such windows without the lost events.

**Test.** `RecordedClustersTest`, whose `lost-history` must now give every answer that 926ea8bf gave. It used to allow `incomplete` there, and demanded it of one window.

**Cost.** Such a cluster's engines restart once after the upgrade, and it stands still if a member fails during those seconds.
