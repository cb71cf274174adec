# The audit did not compare finals that it found at its second look

**How it showed.** An event was changed by a cent in all logs, in a window that was stored after the audit had opened the archives, and before it opened the lanes. The audit exited with 0, and a note.
The same went for all finals of a partition that moved to new owners during the audit.

**Found by.** Not recorded. It is among [the suspects](../suspects/audit.md).

**Cause.** Such finals might rest on events that the audit had not read, so none was compared.

**Fix.** They are compared, with their events, if every lane that was read has committed a frontier past all that decides them, and no other lane counted by then. The rest still get the note.

**Test.** `SlowAuditTest.finalsThatAreFoundOnlyAtTheSecondLookAreCompared`.

**Cost.** Nothing.
