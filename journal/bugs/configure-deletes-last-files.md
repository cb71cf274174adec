# `configure` deleted the last files of windows that the store had lost

Found by an independent tester of the cold store, on real processes.

**Seen.** The owners kept files whose object was lost. Ten seconds after `configure` had moved the partition, they had deleted them, and the window gave 503 on all six nodes.

**Cause.** A new owner left its gap to the store on the manifest's word, and the former owners took that claim for a copy.

**Fix.** A former node deletes what a proper one calls cold only as it reads that back itself (`LocalEviction.prove`). If it can't, it uploads those positions again.

**Tests.** `ColdLossTest.aFormerHolderKeepsItsFilesUntilItHasReadThemBack`. It forces the order, by cutting the former holders off until the new ones have made their claim.

**Cost.** A former node without `cold` keeps such files.
