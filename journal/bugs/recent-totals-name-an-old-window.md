# Recent totals ended with a window that had closed seconds before

**Found by** an independent tester of changes of members, in a recorded run, and then with links that delay by 2.5 s: up to 33 of 300 reads lacked the last two seconds.

**Cause.** When a read's partitions disagree on which window is open, `TotalsReader` has later reads ask for the newer one by name, for 250 ms. It counted those from when the answers arrived, which may be long after that window's end.

**Fix.** They count from when that read began, and the window never moves back.

**Test.** `TotalsReaderTest`.

**Cost.** Near a window's edge, a reader far from the owners asks a second time more often. It was not measured.
