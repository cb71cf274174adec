# The audit could blame the sound one of two copies

**How it showed.** `AuditTest` altered one holder's log, and once the audit also named another holder, for a lane's last entry.

**Cause.** The nodes had stopped with that entry on just two of them. With one copy on each side, the audit believed the first, and named only the other.
The two differed at all because the test's tamperer dropped a field from every entry's header. So the test would have passed without its altered cent.

**Fix.** In a tie the audit names all sides, and says that no majority tells which is right. The tamperer keeps the header.

**Test.** `namesBothHoldersIfTheOnlyTwoCopiesDiffer`. The test of one altered entry now requires exactly one finding.
`catchesAMissingEntry` moves all later entries, so it allows another holder to be named in a tie, and only there.
