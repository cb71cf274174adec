# Old damaged journals exhausted the heap at a start

**How it showed.** With 200 MB of heap, a node was mended after damage six times. After the seventh it could not start.

**Found by.** An independent tester, on real processes.

**Cause.** A start loaded the entries of all `*.damaged` files, and only then dropped those that its logs had passed.

**Fix.** It reads one file at a time, and keeps only what is still awaited.

**Test.** `OldDamagedJournalsTest`.
