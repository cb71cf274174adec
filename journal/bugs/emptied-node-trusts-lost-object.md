# An emptied node was `whole` without files that only its peers had

Found by an independent tester of the cold store, on real processes.

**Seen.** The store lost archive objects, and the owners kept the files. Each was emptied in turn, once all were `whole`. The window then gave 503 everywhere.

**Cause.** An old gap was left to the store if the manifest covered it, even while a peer offered it.

**Fix.** What a peer offers is copied. The rest is left to the store only as far as that lists its objects in the same job.

**Tests.** `ColdLossTest.anEmptiedNodeCopiesWhatTheStoreHasLost`, and the promise `LEFT_ONLY_IF_STORED` of `simulate --cold`.

**Cost.** An emptied node reads the whole index, about 6,000 pages for 13 months of one series, and makes a listing for every ten pieces (computed).
