# A small temporary file stayed for good in a series' folder

**How it showed.** A former holder had deleted its chunks of a lane, but `history/lane-3/suspect.new` was still there. Earlier its disk had refused reads and been full, and it had been restarted.

**Found by.** The simulator, seed 9603079.

**Cause.** The list of positions that could not be read is written under a temporary name, and then renamed. If that failed, and nothing was suspect by the next try, no write came to replace the file, and nothing deleted it.
It was never read, so the only harm was one small file for each series.

**Fix.** `Catalog` counts it among the leftovers that tidying deletes, as it does drafts: after a failed write, and when a start finds it.

**Test.** `CatalogTest.aListOfSuspectsThatWasNeverFinishedIsDeleted`, with a restart and without.

**Cost.** None.
