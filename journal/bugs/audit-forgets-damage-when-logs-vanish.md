# The audit forgot damaged finals if the logs beside them vanished

**How it showed.** By reading, and then in a test. One node had a flipped byte in its stored finals, and its `lanes/` was emptied during the audit. The audit had no finding at all.

**Found by.** Not recorded. It came with the fix of [audit-aborts-when-a-folder-is-deleted](audit-aborts-when-a-folder-is-deleted.md).

**Cause.** [The excuse for a deleted folder](audit-aborts-when-a-folder-is-deleted.md) looked only at `lanes/`.

**Fix.** A folder counts as deleted only if its history has gone too.

**Test.** `SlowAuditTest.damagedFinalsAreNotExcusedBecauseTheLogsBesideThemHaveGone`. `DeletedMeanwhileTest` still has the folder that is really deleted.

**Cost.** A folder that is only half deleted when the audit ends is reported as damaged.
