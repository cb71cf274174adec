# `status` named only one of the lanes whose entries finals waited for

**How it showed.** Three dead nodes had the only copies of two lanes' past. `/readyz` and the alert named both, but `status` only one.

**Found by.** Promise 95 of `check/run --seed 4 --trial replay`, at 5bc94471.

**Cause.** The incident quoted the first symptom of the first node that had one.

**Fix.** It quotes one for each lane.

**Test.** `ReplayStallsTest.statusNamesEveryLaneWhoseEntriesTheFinalsWaitFor`.
