# An audit takes what keep has removed for damage, if older history has come back

**Found by.** An independent tester of the operator's tools, with [the restore of an old backup](backup-older-than-keep-hangs-restore.md).

**How it shows.** A lane has [a removed gap](longer-keep-never-whole.md). An audit across it says that no folder has those entries, reports differences next to it, and exits with 1.
The 410 for a window in the gap also said that all windows before its end were gone. It now says where reads can go on.

**Cause.** The audit passes removed entries only at the start of a lane.

**What was tried.** In 183bf47e the audit judged as the nodes do: a gap is removed up to the least removal that went into it. Its windows were not compared, and were lacking in an export.
On three real nodes, an audit with 15 differences and 4 findings of damage then passed, and compared 1,170 finals.
That was undone, since [real losses next to the gap passed too](lost-old-history-passes-as-removed-gap.md). A false alarm is the lesser fault.

Starting the lane at the furthest removal was not kept either. An audit or an export of the older history alone would then pass over entries that are there.

**Fix.** [The removal is recorded](../agreed-removal.md), and a lane begins after it, so there is no removed gap. `--set-aside` audits the older history by itself.

**Tests.** `ChangedKeepTest.whatKeepRemovedAfterTheEndOfABackupIsNoDamage` and `theBackupsHistoryIsAuditedByItself`.
