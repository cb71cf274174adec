# If the cold store had lost its newest description, its readers took an older one

**Found by.** Independent testers of the cold store and of the operator's tools, on real processes.

**How it showed.** The newest object in `cluster/` was lost, and no upload followed. If it had an accepted loss, all that was stored since became incomplete.
If it had `ADD card`, that field's values later showed under the next field's name. If it had a new member, `export --cold` gave finals without that member's lane.

**Cause.** Readers took the highest rank that was listed, and nothing tied that to the manifests.

**Fix.** Each manifest ends with a copy of the description that it was written under. Every reader chooses through `DescriptionChooser`, which takes the newest among those and `cluster/`. So such a store lacks nothing ([the options](../descriptions-in-manifests.md)).
An earlier fix only refused a store whose manifests showed a later loss, only in two commands, and had no way out.

Manifests of 0.2.0 have no copy. If they show an unknown loss, or events in a lane that the description does not count, every reader refuses, and names an object in `given-up/` that the operator may create.
A restore then searches the lanes for the lost changes. After a lost member that keeps all finals. After a lost record, the windows from that loss on are incomplete, and their objects stay as superseded.

Manifests of 0.2.0 show no lost statement. So if no manifest has a copy, a restore always searches the lanes for changes. Only the first restore of such a store pays for that.
Nothing shows a lost record of 0.2.0 that has ended no lane. The entries that it gave up are then found missing again, and their loss is accepted again.

**Tests.** `LostDescriptionTest` and `AcceptedLossAuditTest`. `LostDescriptionTest.soDoesOneFromManifestsWithoutACopy` failed until the lanes were always searched.
On real processes a field, a member and a loss were each lost without the fix, and kept with it. Both ways out ran to flowing finals on stores that 0.2.0 had written.

**Cost.** Each manifest grows by the deflated description. A record of a loss, and each command with `--cold`, makes two more requests for each series.
