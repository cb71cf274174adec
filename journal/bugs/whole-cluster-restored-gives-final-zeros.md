# A cluster that was restored from a backup gave final zeros for the time since

**How it showed.** Six nodes were stopped and copied. They ran on, and gave a final of 1,200. All were then restored, and that window was final with 0. Every node was `whole`, and the audit passed.

**Found by.** Trying disaster recovery on real processes, in three runs of three. The simulation never restored a lane's last copy.

**Cause.** Nothing in a restored folder said that it was old, so each lane went on from its backup, with a frontier that passed over the lost time.

**Fix.** [A copy counts as an emptied disk](../copied-folders.md), so the lanes wait. `restore --accept-loss` records the loss, and the time since the backup is `incomplete`.

**Tests.** `CopiedFoldersTest.aClusterThatIsRestoredGivesNoFinalZeros`, and `BackupsTest` on real processes.
