# `audit --given-up` listed payments that had counted, once `keep` had removed them

**How it showed.** A cluster with `keep` and an earlier loss was restored from a backup, which lost one of eleven payments. The audit first listed that one. Once `keep` had removed the other ten, it listed all eleven, and exited with 0.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** `GivenUpEvents` took all that the old folders had from the first incomplete window on, and left out only what the members still had.

**Fix.** An event is exported only if the members still have its time, and the two horizons before it. Otherwise it has counted if its window is final, and lies before the loss that its folder has missed.
Of any other event nothing can be said. The audit then writes the rest, says how many are left out, and exits with 2. `--from` with a later time goes without them.

Taking only incomplete times would not do. Those have events that count, and a given-up node may have saved events after them.

**Cost.** What was given up must be exported before `keep` comes within two horizons of it, or against backups of the members' folders.

**Test.** `GivenUpUnderKeepTest`.
