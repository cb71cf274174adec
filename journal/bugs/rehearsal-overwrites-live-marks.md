# A rehearsal of `restore --cold` replaced the real cluster's marks

**Found by.** An independent tester of the cold store, on real processes.

**How it showed.** A restore was rehearsed on a copy of the store, on the cluster's own machine. At its next start, all three untouched folders of the real cluster counted as copies, and finals waited.

**Cause.** The rehearsal's cluster file inherited `mark_dir`, with the same id and node names.

**Fix and test.** As for [the old `keep`](restore-cold-revives-old-keep.md).
