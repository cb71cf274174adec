# A rejected statement could be passed off as accepted, and the checkpoint held

**Found by.** Reading [an earlier fix](checkpoint-omits-field-names.md), and then a test.

**How it showed.** `ADD payer` and `ADD payee` were sent at once, and one was rejected. A checkpoint was made from folders that had both entries, and no verdict yet. With the rejected one in the list of changes, the audit passed.

**Cause.** A statement that the checkpoint does not count only had to be in a lane.

**Fix.** The audit judges the statements that were sent between it and the one before. If one of those was acceptable, it fails.

**What is left.** With `--from` or `--to`, it sees only the statements in the entries that it replays.

**Test.** `ForgedHistoryTest.norMayItBeOneThatWasRejected`.

**Cost.** An audit with such a checkpoint decodes each entry twice.
