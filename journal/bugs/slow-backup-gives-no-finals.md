# A backup that took longer than `keep` gave no finals after its restore

**Found by.** A developer, in the simulator, while fixing [a missing part](live-backup-lacks-a-part.md).

**How it showed.** Each node's `members/` was copied, and the rest 150 s later, with a `keep` of 60 s. After the restore all nodes called themselves whole, and no window ever became final.

**Cause.** Nodes search the lanes for changes from where their record ends. `keep` had removed that place from the lanes, so they could never tell which members and statements there are.

**Fix.** The restore's record passes over the time that no participant knows and no copy of a lane has. Its statements count as lost, as do those of any lost entries.
A member may have been added in that time, whose lane nobody knows. So the later windows that some partition has in no archive are incomplete.

**Cost.** Statements from after `members/` was copied must be run again, even if the lanes still have them. They may rest on a lost one.

**Test.** `SlowBackupTest`, for one node and for three, with either copied first.

## A second reading

On three real nodes with a `keep` of 10 s, the rest was copied a minute after `members/`. Finals flowed after the restore and after a restart. None lacked a saved event, and the audit passed.
