# An audit takes what keep has removed for damage, if older history has come back

**Open.** Nothing is lost, and no answer of the cluster is wrong.

**Found by.** An independent tester of the operator's tools, with [the restore of an old backup](backup-older-than-keep-hangs-restore.md).

**How it shows.** A lane has [a removed gap](longer-keep-never-whole.md). An audit across it says that no folder has those entries, reports differences next to it, and exits with 1. That ends when `keep` has passed the older history.

**Cause.** The audit passes removed entries only at the start of a lane.

**Tried, and not kept.** Starting the lane at the furthest removal, in the reader of running nodes. An audit or an export of the older history alone would then pass over entries that are there.
A fix must go past the gap only when the reader comes to it, in `CommittedLane` and `ChainedLane`, and excuse the finals at its edges in `MissingFinals`.

**Test.** `ChangedKeepTest.whatKeepRemovedAfterTheEndOfABackupIsNoDamage` is expected to fail.
