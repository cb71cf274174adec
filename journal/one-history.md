# One mechanism for all history

**Problem.** Lanes and archives each had their own file format, copier and policy, and there were three scrubbers and two types for a set of ranges.
They had drifted apart. One copier went newest first and the other oldest first. One counted `copy_delay` from when it began to stand in, and the other
from when the owner fell silent. A review from outside found that half of the last 28 failing seeds came from detours and copying. No data file was the same on two
nodes, so none could be uploaded once or compared by hash, and a former holder could not free its disk.

**Choice.** The package `history` has one format, catalog, copier, policy and scrubber. What differs between lanes and archives comes through `SeriesRules`.
[docs/internals/storage.md](../docs/internals/storage.md) has the rules. This page replaces the choices of files in [copying-history.md](copying-history.md) and [archive-age.md](archive-age.md).

## Options

Only the options with figures were built or measured. The others were set aside by argument.

| question | option | for and against |
|---|---|---|
| What is hashed? | Each file's content, chained to the file before | Every holder must then cut the same files, so the leader must mark the cuts and a follower may skip only to one. That changes replication and its model. A damaged file can't be verified in parts |
| | **Each record, in a running hash** | Any position has a hash, so a file may be cut, trimmed or split anywhere, and replication only has to carry one hash on a skip. The price is that the package knows of records, and not only of blocks |
| Which series are hashed? | All | SHA-256 takes 0.6 CPU s for each GB here, with the processor's instructions for it. That is more than all the rest of writing an archive, and owners' bytes differ anyway |
| | **Lanes only** | They are what can't be replaced, and what an auditor needs |
| What is copied? | Whole closed files | A node must close its open file early whenever another needs it. Files then overlap, and each reader must choose among them |
| | **The part of a gap that one file covers, open or closed** | Files never overlap. Whole files still arrive byte for byte. A chunk in which a node skipped stays in two files there |
| How far back does a stand-in copy at once? | To the start of the file in which recent history begins | This was built first. It copied up to three minutes or 16 MB more for each lane, outside the throttle, and the outside check [noticed](bugs.md) |
| | **To the start of that block** | A fetch carries one more time, and that chunk stays in two files on the stand-in. A proper node needs the rest anyway, so it still takes the whole file |
| What becomes of a damaged file? | It is deleted, and fetched again | Damage in different places on three holders would lose the chunk. The old code mended that |
| | It is patched in place | Closed files would change, and owners' blocks are not interchangeable |
| | **Its sound blocks go to new files** | The rest is an ordinary gap, so the copier knows nothing of damage. It needs room for one file |
| When are a window's pages written? | As they fill, in any order | That needs several open files, references by offset, and a way of mending that only archives have |
| | **Just before their window's record** | Pages that memory forces out early are written twice |
| How is a torn tail told from damage? | By a mark in the open file's head | It was written first. But a lost open file takes its mark with it, and the audit must notice that loss |
| | **By a mark in a file of its own** | A sync takes two calls. An idle stretch writes only the mark, so it needs no room |
| What does a release leave? | Nothing | The lane or the shard would have to be stopped first, in case it still appends |
| | **The end boundary, and one gap** | It is the same as losing the files, which every user already survives |

## Measured

On a busy machine with 32 cores, so the times are rough.

| an archive with one file a minute, on a tmpfs; median of 501 | 3 hours | 3 days | a year |
|---|---|---|---|
| Opening the catalog | 0.20 ms | 0.18 ms | 0.33 ms |
| The same without the saved coverage, so that it lists every file; median of 3 | 1.6 ms | 14 ms | 1,844 ms |
| Reading a random window | 0.14 ms | 0.22 ms | 0.22 ms |

| writing 250 MB in records of 60 KB; two warm runs | CPU s for each GB | bytes allocated for each byte |
|---|---|---|
| The disk's own call, for comparison | 0.15 to 0.27 | |
| An archive, with a fresh array at each stage | 0.47 to 0.55 | 2 |
| An archive, with views and a reused buffer | 0.37 to 0.43 | 0 |
| A lane, with fresh arrays | 1.13 to 1.31 | 3 |
| A lane, with views and a reused buffer | 1.27 to 1.32 | 1 |

Half of a lane's cost is the hash, and saving the copies made no difference to it that we could measure. A thousand empty entries, whose frontiers jitter by a
millisecond, take 7.0 bytes each as differences and 2.3 deflated. So blocks of tiny records are deflated, which also shows that a codec needs no other change.

The tests cut the power at every write of a short life, refuse every call once, and damage every third byte of every file. We broke the package in 46 ways by hand. Four of those
passed at first, which showed one test that could not fail and two that were missing. In a run with real threads, 253,000 reads beside a writer that
closed 1,770 files and deleted old ones met no wrong or missing block.

On six real processes at 60,000 events a second, we emptied one node's disk after 45 s. The audit then matched all 3,988,668 stored finals. In the lane that we looked at, the three holders had closed
the same chunk under the same name. Its bytes differed, since each holder had batched its entries into other blocks.

## Wrong guesses

- We expected about 1,900 lines, and the package has about 4,460. The copier, its policy and its messages are a third of that. The rest is what makes a file safe
  against crashes, full disks, damage and concurrent readers, which the plan's estimate had left out. The code that it replaced, with what is left of the lanes' store and the archives,
  went from 9,250 lines to about as many. We gained one mechanism, and not a smaller engine.
- The first release deleted a series up to its end at the time of the job. But a former holder can still append, when its last entries turn out to be committed, so the job now
  deletes only what the policy judged.
- While shortening the reader we made it trust the name of the open file. An audit beside a running node then called that file missing once the node had closed it.
  Only the run with real threads showed it, and it now has a test.
- A release compared positions alone. A lane that has begun again after losing its disks uses the same positions, so a former holder that came back would have
  deleted the only copy of the lane's past. We found that by reading. Both nodes must now know of the same number of forced changes.
- One scrubber seemed to need one schedule, so it first read the archives every 10 s, as it does the lanes, and in steps that the simulator did not scale. That doubled what a calm
  cluster read from its disks, and `FailureCostTest` failed. Archives are again read every 10 minutes, and a lost node costs 49 MB at 6 nodes and 56 MB at 18.
- When a file was missing, the shortened reader reported only one position of it, and an audit of a deleted first segment never ended. `MovedHistoryTest` found that.
- A chore that failed for lack of room also skipped the tidying that would have freed some.
