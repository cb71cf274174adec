# The audit called finals that a power cut had torn damage

**How it showed.** The power failed, and the folders were audited before their nodes had started again. The audit exited with 1, and said that windows "were written, but are gone. They had not been synced".
Nothing was lost: a start computed them again, and the audit then passed.

**Found by.** Reading. It was among [the suspects](../suspects/audit.md).

**Cause.** An archive was synced every 10 s, but its end was noted after each window, without a sync. The note could survive a power cut that the windows didn't.

**Fix.** `Catalog.noteEnd` syncs the open segment before it notes its end, so the note never says more than is durable. The audit excuses nothing new.
Windows that are shorter than a second share a sync and a note.

| other option | why not |
|---|---|
| Excuse what is missing beyond the archive's `OpenFileMark` | The last 10 s of a stopped node's finals could be cut or spoilt unseen. [An earlier try](../segments.md#found-on-the-way) was undone for that reason |
| The same, and sync at a stop | That leaves the blind spot on nodes that run, or were killed. Unsynced bytes that were cut off look just like bytes that were torn |
| Sync each window, however short | A hundred syncs a second for each partition at `window=10ms`, on the disk whose syncs receipts wait for |

**Tests.** `PowerCutAuditTest`, which was an expected failure. It and `AuditTest` also require that the newest finals are still missed if they are cut short. Once, 432 power cuts at random moments, on three to five simulated nodes
with windows of 50 ms, 1 s and 3 s, gave no finding.

**Cost.** A busy partition's archive takes 11 syncs in 10 s of windows, and no longer 2. That holds while it catches up too. It adds less under heavy load, since every 512 KB were synced already.
In two runs each of six nodes at 2,000 events a second, on two cores of an overloaded machine, the median receipt took 22 ms, against 19 to 21 before, and the median final of totals 170 ms, against 135. On a quiet machine [no difference showed](../what-the-fixes-cost.md#speed).
With windows of under a second, the loss of less than the last second of a node's stored finals now looks like lag to the audit.
