# `send` kept many timed files waiting until their events were too late

**Found by.** An independent tester, in a second reading of [file-sent-with-time-counts-twice](file-sent-with-time-counts-twice.md). No release had it.

**How it showed.** With `grace=10s`, one command took 100 files of one fresh row each. After 23 s it had saved none: all were `frontier-passed`. On the same cluster 0.4.0 saved all in 3 s.

**Cause.** That fix looked each file up before any was sent, one after the other. A look-up takes over 0.1 s, and 3 s in a stall. Each file's note then held up the next file.

**Fix.** All timed files of a command are looked up at once, 64 at a time, within one limit of 3 s. Notes are written in the background, and a timed file no longer waits for the receipts of the one before it.
A file that went out unchecked was never noted either. It now is, if by then the cluster answers and has no entry for it. Otherwise `send` says that it is not.

**Cost.** In a stall, timed events still go out 3 s later than in 0.4.0.

**Tests.** `FileSenderTest.timedFilesAreLookedUpTogetherAndWaitForNoNote` and `timedFilesGoOutInAStallAndAreNotedOnceItEnds`.
