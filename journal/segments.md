# Archives as immutable files

**Problem.** An archive had its own format, with a data file, an index of seals and three side files. It also had its own copier, survey and
scrubber, all of which did what the lanes' did, with other rules. The cold store and the views would each have needed them again.

**Choice.** An archive is a series of [history](../docs/internals/storage.md), with one record for each window that has events. What is left of its own is
[a page long](../docs/internals/storage.md#history-files): when to write, when to close a segment, and the recomputation as a last source. The package `owner` went from
10,523 to 8,924 lines with this change.

## Where pages wait until their window is final

Pages used to be written as they filled, so that the lanes' syncs would not queue behind a whole window: that had taken receipts' p99 from 72 ms
to 42 ([where-the-cpu-goes.md](where-the-cpu-goes.md)). But a history file has its blocks in the order of their positions, and pages fill in any order.

| option | verdict |
|---|---|
| Pages in any order, in one open segment for each minute that has any | Our first design, and not built. Nothing is written twice, but archives would need their own salvage, early closing, and pins on files that memory refers to. That is the second mechanism again |
| Write a window at once when it is final | Brings the burst back. With it, `aLargeWindowReachesTheDiskInSlicesOverMostOfASecond` fails |
| Write it *after* it is final, in slices, and spill to scratch files when memory is short | Chosen. The pages stay in memory for 3 s anyway |

One simulated owner with four partitions and one key, before and after. These are counts of its calls to the disk, and a rename counts as a sync:

| load | bytes written | most in 100 ms | writes | syncs |
|---|---|---|---|---|
| 200,000 events/s for 10 s | 24.73 MB, 24.81 | 526 KB, 322 | 141, 117 | 48, 59 |
| 2,500 events/s for 180 s | 6.82 MB, 6.92 | 41 KB, 50 | 1,172, 682 | 173, 186 |
| 100 events/s for 300 s | 0.52 MB, 0.69 | 2 KB, 11 | 1,937, 1,130 | 281, 302 |
| None for 600 s, all written in place | 0.05 MB, 0.25 | 1 KB, 4 | 976, 488 | 488, 488 |
| 2,500 events/s, as a new owner | 5.74 MB, 5.78 | 41 KB, 50 | 896, 407 | 135, 112 |
| 10,000 events/s, with 1 MB of memory and a frontier 5 s behind | 4.90 MB, **9.46** | 82 KB, 181 | 432, 309 | 52, 54 |

So the price is in the last row: a page that memory forces out early is written twice. We did not time receipts on real disks again.

## The two horizons before a new owner's first window

They were stored with a mark that said "not exact", and every reader and the copier had to respect that mark. We planned a second series for
them, with rules for when it is complete. It is simpler to leave them in the spill files, so that an archive holds only windows that are right.
That has two costs:

- A node that restarts within two horizons of such a start fetches its snapshot again.
- A new owner remembers those windows for 87 s and not 60, with the default settings. Otherwise it could not give a snapshot to the next stand-in.

The same rule replaced the cutting of archives. A start that finds any of its last two horizons damaged begins like a new owner, at the archive's
end, and the damaged window is an ordinary gap. A recomputation needs no scratch archive either: it spills like a new owner, and writes drafts.

## Marks in copied windows

An owner forgets the id of a copy that lies between two others. The old copier cleared those marks, since two owners may forget different copies
([stand-in-owners.md](stand-in-owners.md)). Files are now copied as they are. So each window names its author, and a start trusts only the marks of one
author, which must be its own node. [Every start is a new author](bugs/forgotten-marks-of-two-starts.md). Where it can't trust the marks, a start forgets the middles of an id with many copies by itself.

## What changed for users

- How far `keep` has come was in every seal. Now only whole segments are removed durably, so a restarted node may serve up to a segment
  of expired windows, and two horizons more if `keep` is shorter than that, until it has checked its clock.
- A node whose disk gives read errors while it opens its archives does not start, as was already so for its journal.

## Found on the way

- We first let the audit pass a torn tail that had never been synced, and synced each segment's first window so that a deleted one would be missed.
  That was the blind spot of [audit.md](audit.md) again: after a clean stop, the last 10 s could be changed unseen. `AuditTest` passed only when all of its
  events fell into one window. So the end is noted after each window, as before, but in the file that every series has for its syncs.
- `History` went by the setting `partitions`, which the layout may round up. The last partition was then never copied, and its owner still said that
  it was whole. 5 of the first 300 seeds found that.
- The simulator's fault `WrongDigests` knows a message by its number. When four messages before it were deleted, it silently did nothing, and all seeds
  passed. Only `SnapshotTest` noticed.
