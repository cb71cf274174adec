# A read without `window_end` gave a window that had not begun

**Found by** an independent tester of views, by reading.

**How it showed.** After a daily view was replaced, such a read gave provisional zeros for tomorrow. The contract promises the newest final window.

**Cause.** The owner answered with the newest version's first window, however far off that was.

**Fix.** If that version has no final after `wait`, the owner gives the newest final of a version that hands its keys over, whose shard it has too. With neither, it gives the step of the present.

**Cost.** Just after a replacement, a read that does not wait may name the old version.

**Tests.** `ViewVersionsTest.aReadWithoutAnEndGivesTheNewestFinalOrElseThePresent`; `ViewVersionCallsTest`.

## A second reading

No read gave a future window in two runs of random replacements under faults. After a second gave way to an hour, HTTP, `views get` and the Java clients of both releases gave the old version's last final. HTTP gave the same after a kill.
That result has the old version's values, so a program must go by its `version`.
