# The audit believed what a stopped node's folder says of the cold store

**How it showed.** With `cold` and `keep`, and a removed member's folder left in place, 41 of 41 audits of a sound cluster failed: "The cold store has no position". With the store's folder away, `audit --dir` had not ended after 150 s.

**Found by.** An independent tester of the commands. The hang was found while reproducing [a related bug](audit-calls-an-outage-damage.md).

**Cause.** A folder names the stretches that its node has left to the store, and the audit read them all. `keep` had removed some since. Where the store has nothing at all, the audit went on window by window, from the beginning of time.

**Fix.** A reader holds those stretches against the store's newest manifest. What that has removed is removed, and what it lacks is a gap, which is damage if no other folder has it.
If the store has nothing of the cluster, the audit asks whether it is mounted, and exits with 2.

**Test.** `ColdAuditTest.aStoppedNodesFolderMayNameWhatKeepHasSinceRemovedFromTheStore`.
