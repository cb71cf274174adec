# How the audit replays

**Problem.** It must be plain enough to trust, share nothing with the owners, and take any length of
history on a fixed heap. Remembering ids for two horizons, as owners do, grows with the rate.

**Choice.** Two external sorts for each partition. The first brings an event's copies together, so
that dropping repeats is a comparison with the row before. The second brings a key's window together.
Pairs are then counted by binary search. We did not build a streaming rival.

**Measured,** once each, with a 512 MB heap on 32 cores that other work kept overloaded: 12 million
generated events in three copies, 30% of them of one key, and no stored finals. It took 29 s, or 33 s
with both exports (2 GB). The hot key's partition runs on one core, and finishes last.

## Which entries are the lane?

The obvious rule is "those on a majority of the folders". It drops acknowledged entries as soon as one
disk is lost. We take the whole of the most complete copy instead. In a run where all six nodes were
killed under load, that exported 40 copies that had no `saved` receipt. After a restart the audit found
as many, and they were in the finals.

## A wrong guess

We thought that a holder's lost tail could not matter, since it looks like lag. But a short run has one
log file, and deleting it, or cutting it short, passed with "the logs are whole". Nodes now keep a mark
of how far they have synced (`SyncedMark`), and both are damage.

## Two ways to pass that should have failed

With every archive deleted, the audit compared nothing and passed: it only held a node to the range that the node
claimed. And a `device` altered alike on all holders changed no total, so nothing differed.

- **Missing finals.** Each window with results must now be shown by some folder, or have been removed by `keep`.
  Requiring it of every owner would fail a cluster in which a node is catching up, so a single node is blamed only
  if it has no finals at all. The last 15 s of the logs are excused, since a cluster that is killed has not stored
  them, but not if no owner has stored anything: an owner writes its first index entry as soon as the cluster runs.
- **Every field.** Owners keep each distinct copy beside its window's finals. A third sort gives the logs' copies
  by window, and they are matched against salted SHA-256 fingerprints of the stored ones. A sum of hashes for each
  window would need no sort, but could not name the event. The figures above are from before this sort.
