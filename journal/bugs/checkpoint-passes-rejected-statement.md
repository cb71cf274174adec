# A rejected statement could be passed off as accepted, and the checkpoint held

**Found by.** Reading [an earlier fix](checkpoint-omits-field-names.md), and then a test.

**How it showed.** `ADD payer` and `ADD payee` were sent at once, and one was rejected. A checkpoint was made from folders that had both entries, and no verdict yet. With the rejected one in the list of changes, the audit passed.

**Cause.** A statement that the checkpoint does not count only had to be in a lane.

**Fix.** The audit judges the statements that were sent between it and the one before. If one of those was acceptable, it fails.

**Then, with `--from` or `--to`,** it saw only the statements in the entries that it replayed. It now takes them from every entry that it hashes, which goes on beyond `--to`.
No hash proves what lies before `--from`. So if a rival could lie there, the audit exits with 2 and names the `--from` that would do.
At first it reported damage, but an honest checkpoint that was made just as a statement took effect looks the same.

**Test.** `ForgedHistoryTest.norMayItBeOneThatWasRejected`.

**Cost.** An audit with such a checkpoint decodes each entry twice.
