# A reader from a lost version of a view skipped a window, and was not told of the loss

**Found by.** An independent tester of the recovery, on real processes, from a lead of a tester of the clients.

**How it showed.** The cold store was down while views were made and replaced, and then all disks were lost. After the restore, readers resumed with ids from the lost versions.

| The restored name | What its reader got |
|---|---|
| had a second version that was waiting for its first edge | None of the 102 alerts of the first version's last window, and no `incomplete` event. The next alerts were changes from grades that it had never seen |
| was dropped before its next edge | Closing alerts that were `final`. Four keys that the lost version had raised stayed raised |
| did not exist, and was made again later | The new view's alerts, with no word that its earlier ones had been taken back |

The lead had been that a reader misses a *final* window before its id. That did not show: a window that ends after a lost statement is incomplete.
Readers of a plainly replaced view, and of one whose `DROP` or new `HAVING` was lost, missed nothing and were told.

**Cause.** There were two.

1. A place passed over each version whose successor had an id no higher than its own view's. That is true only while its own view exists.
2. Only owners named incomplete windows, and only those after the place. A reader learnt of the loss only if such a window happened to follow.

**Fix.** A place passes over a version by time. Ids decide only where an earlier release has left two versions one window.
A place in a view that the schema lacks keeps that view's id until it moves. If it then moves in a view that the schema has, its own was lost, and the reader is first told that this view's windows are incomplete.
A schema that is merely behind can't cause that, since no earlier version has a window after a later one's place.

**Rejected.** Owners could call closing alerts incomplete after any loss in the open step. That tells readers who have lost nothing, and does not reach a view that is made again.

**Cost.** The event comes with the reader's next window, which for a daily view can be a day later. A Java reader that still uses a client of 0.4.0 has both faults.

**Tests.** In `ViewVersionsTest`: `aPlaceInALostVersionSkipsNoWindowOfThoseThatAreLeft`, `aReaderFromALostViewIsToldSoOnceThoughNoLaterWindowIsIncomplete` and `aReaderWhoseSchemaIsBehindIsToldOfNoLoss`.
The simulator fails a run in which a subscriber is told of a lost view although no statement was lost.
