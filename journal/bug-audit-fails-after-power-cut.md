# The audit calls finals that a power cut has torn damage

Open.

**How it shows.** The power fails, and the folders are audited before their nodes have started again. The audit exits with 1, and says that windows "were written, but are gone. They had not been synced".
Nothing is lost: a start computes them again, and the audit then passes.

**Cause.** An archive is synced every 10 s, but its end is noted after each window, without a sync. The note can survive a power cut that the windows don't.

**What was considered.** No fix was written.

| option | why not |
|---|---|
| Excuse what is missing beyond the archive's `SyncMark` | The mark is there, and damage before it is told apart already. But a stop syncs nothing, so the last 10 s of a stopped node's finals could be cut or spoilt unseen. The audit finds that today (`AuditTest.catchesTheNewestFinalsCutShortOrDeleted`), and [an earlier try](segments.md#found-on-the-way) was undone for that reason |
| The same, and sync at a stop | That leaves the blind spot on nodes that run, or were killed |
| Sync each window before it is noted | This would keep both promises. It takes ten times the archives' syncs at the default window, and a thousand times at `window=10ms`, on the disk whose syncs receipts wait for. It needs measuring on real disks first |

**Test.** `PowerCutAuditTest`, an expected failure. It also requires that the audit finds nothing else after a cut, and nothing at all once the nodes run again.
