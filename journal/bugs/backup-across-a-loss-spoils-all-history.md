# A backup that spanned an accepted loss restored wrongly

**Found by.** An independent tester, from reading, and then on real processes in two runs of four. Its test found two more faults.

**How it showed.** `tar` read `lanes/` before a loss was accepted, and the rest afterwards. After a restore from that backup, every window since the cluster's start was incomplete.

**Cause.** A start cut its logs only while the file of records said so. Here it said that all was done, beside a journal of the old generation. The lane then met its own later entries, and took itself to have gone back to its first.

**Fix.** A start on a copy compares each log's generation with the records. A log whose chunks have entries of the new generation joins that. Any other is cut, as for a record that it has missed.
Cutting both would have been simpler, but a backup with a damaged journal would then lose all that came after the loss.

**The second fault.** The test tries six orders of `lanes/`, `history/` and `losses/`. If `losses/` is read first, the backup has the later entries and no record. A restore then called the windows of that loss final, without their events, or stalled because it used the lost generation's number again.
A new generation's terms leap ahead, so the entries show where it began. In the reports of a restore, such a lane now counts as having gone back to there (`ForgottenEnding`).

**A third.** A lane that had gone back, and was cut still earlier for a gap, kept the later time as the start of its loss. The gap's windows were then final without its events. `LaneRemains.cut` now takes the earlier time.

**Test.** `BackupAcrossLossTest`, which builds each mixture from three snapshots, so no timing decides. Its first form passed without the fix, since a snapshot had hardly any chunks. It now uses small segments, and reads the chunks last.

**Cost.** Without the record, the incomplete windows begin up to 10 s before the forgotten loss. Only the last loss within one backup is found.
