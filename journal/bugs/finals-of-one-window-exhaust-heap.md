# The finals of one window could run a partition's owners out of memory

**How it showed.** One node with one partition and 1,500 MB of heap was sent ten million keys of 64 characters for one window, which is ten times the input of [large-finals-never-copied](large-finals-never-copied.md).
It ran out of memory before the window was final, and again 51 s after a new start.

**Found by.** A run of [large-finals-never-copied](large-finals-never-copied.md) with ten times its input. Who ran it is not recorded.

**Cause.** One partition's finals of one window were one array: when they were counted, in the archive's record, and for every read, even of one key. It was copied a few times on the way.

**Fix.** Finals of over about 8 MiB are in parts, each with a range of keys (`WindowFinals`). Smaller ones are counted and read as before.

- A window that lacks keys is counted in rounds, one in each job. A sample of its keys gives the ranges. Parts go to a spill file once they take a sixteenth of the budget.
- Parts are stored as attachments after the window's pages, so they are copied and checked as those are. The record has each part's last key and digest.
- A read loads only the parts that can have its keys, one at a time. Each counts as a step, so a long scan becomes a long read, and stops when its reader has gone. The audit reads part by part too.

Ranges of hashes would have been simpler to count. But hashes differ between processes, and pages go by keys, so each read would have gone through all parts.

**Tests.** `OwnerMemoryTest.theFinalsOfOneWindowAreNeverOnTheHeapAllAtOnce` fails if finals are kept in one block. `FinalsInPartsTest` holds every answer against that of an owner with one block:
with parts in memory, spilled and stored, and with a full disk, failed calls, power cuts and a damaged part. `DeletedMeanwhileTest` has the audit. The simulator draws parts of a few results in a sixth of its seeds.

**The same ten million keys**, with the same heap, were final 110 s after the window had closed. A key was read in 0.03 s, and a listing had each key once. The node started again in 4 s, and the audit matched all of them.
With four million keys on three nodes, one that had lost its disk became `whole` again. It was not tried with ten million on three.

**Cost.** A window's record has a list of parts, so the format of a data folder changed. Finals in parts are sorted, and a live subscriber gets them from a job, so they come a little later.
On a full disk, a window whose finals outgrow a quarter of the budget waits on that node. Each round reads all of the window's events, as before, so the time grows with the square of the keys.
The Java client still [puts a whole window together](large-finals-end-subscriptions.md) in its own heap, unless it asks for a share of the keys.
