# The audit did not end on a stored window that can't be decoded

**How it showed.** The fuzzer's `archive` target hung. It had changed an archive's first record and made its checksums right again.

**Found by.** The fuzzer's `archive` target, in [an attack on the answers](../suspects/answers-attacked.md).

**Cause.** A record also stands for the empty windows before it. When it could not be decoded, only the first of those was reported,
and the audit's reader tried the next. Before a first record there are about 10^12. Damage that a checksum shows was never affected, and nor was any answer.

**Fix.** `Archive.firstFrom` reports the damage up to the end of that record's window.

**Test.** `ArchiveReaderTest.aRecordThatCannotBeDecodedIsOneDamageWithTheIdleTimeBeforeIt`.

**Cost.** Nothing.
