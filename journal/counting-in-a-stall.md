# Counting in a stall

What should an owner do with a minute of events whose windows can't become final yet?

## The problem

Six nodes on six cores, with heaps of 1 GB, took 550,000 events a second, and left about a third of the cores idle. Two holders of a lane were dead for 60 s. After their restart, [finals never caught up](bugs/long-stall-never-catches-up.md).

The surviving owners were profiled from 5 to 30 s after the restart. These are shares of their Java samples, in the two columns of partitions.

| Work | Share | In calm |
|---|---|---|
| Probing the filters of spilled ids | 10 to 13% | None |
| Judging the ids that passed | 7% | None |
| Merging runs of ids | 12 to 14% | None |
| Writing ids out | 4 to 6% | None |
| Counting from pages | 12 to 19% | From totals, and from memory |

**Wrong guess:** that counting from pages was the limit. It got so little time because each window waited up to three times behind the partition's queued events. Once the load had ended, 167 s were made up in 17.

## The options

| Option | Verdict |
|---|---|
| Leave the backlog in the lanes until the frontier moves | Not built. Provisional results would stop, which the manual rules out, and all of the work would be left for the stall's end |
| Make counting from pages quicker | Not built. We estimated 19 s of processor time for 38 million events on two owners, at the worst moment |
| Spill the totals, and read them back | Not built. The pairs would still be left for the end |
| **Count each window when it comes to rest, and keep its finals until a late event spoils them** | Chosen. The work is that of calm, and is done while the cores have time |

Events stay in the lanes only while memory is full and the backlog is on its way to the disk. Before, the owner gave up its ids or totals then.

Ids go by age. A stalled lane may still bring events from the stall's start, so ids from two horizons before that must be kept. But new events need only the last two horizons, as in calm. So only older ones leave the table.
Runs are merged, and halved filters made again, once an eighth as many copies have been looked for there as they have ids. That needs no timer, and the old runs of a stall are left alone.

## What each step gained

One run each, and each row has the changes above it. Times are from the restart, and the stall ends about 10 s after that. No run had an event of unknown fate, and the sums were right in all that ran to their end. This load counts no missed pairs.

| | Subscribers current after | Copies refused | Events shed |
|---|---|---|---|
| 0.4.0, profiled for 25 s | Never: 167 s behind after 120 | 2.4 million | 0 |
| Drafts as one block, old ids only, and turns for jobs' results; also profiled | About 100 s | 0.6 million | 0, until it was stopped then |
| No standing in on a node that has spilled | 45 s | 0.7 million | 0 |
| Drafts in parts, and an excuse for only 4 s of gained ground | 35 s | 3.0 million | **2.5 million** |
| All ground that was gained since the stall counts | 30 s | 34,500 | 0 |
| The same, with a quicker sort of keys, unprofiled | 30 s | 58,500 | 0 |

The three changes of the second row were not timed apart. With them, a partition made its 67 drafts final within 4 s.

- **Freed memory invited stand-ins.** A node took on four more partitions, because its backlog had left for the disk. It went from 0.7 cores to 2.0 while it copied, and 1.1 afterwards, and halved its own filters. That may be why standing in got copies refused on larger clusters, which we did not try.
- **Drafts as one block** had to be read back, packed for the archive, and unpacked and indexed for each subscriber. That was 18% of the samples. Finals in parts are served and stored as they lie.
- **A strict excuse shed events.** The owners had made up a minute, and then lost 8 to 11 s while the returning nodes took a third of the cores. Slowing producers for that filled the client's buffer. Ground that was gained now pays for such a setback.
- **Copying spilled pages is quick, and wastes room.** They spell their keys out. Encoding them again costs a decode and a look-up for each event, so it is done only [when the disk is small](bugs/spill-fills-the-disk-for-good.md).

## The calm path

`steady.json` on six nodes and seven cores, just before and just after the first four of these changes. Nothing was shed. Times are median/p99 in ms.

| | Totals | Receipts | Refused | Missed pairs | CPU s per million |
|---|---|---|---|---|---|
| 120,000 a second, before | 147/307 | 24/146 | 0 | 1.6% | 42.1 |
| After | 112/222 | 20/69 | 0 | 1.4% | 38.0 |
| 400,000, which overloads cold nodes, before | 509/1,879 and 636/1,228 | 473/5,198 and 150/2,474 | 1.5 and 0.9 million | 10.2 and 9.3% | 11.4 and 12.9 |
| After | 282/1,482 and 738/1,329 | 62/2,087 and 248/5,370 | 0.7 and 1.3 million | 7.8 and 11.6% | 11.7 and 11.5 |

In two longer runs each at 400,000, 0.4.0 refused 2.2 and 2.0 million copies, and a later build with other changes too 3.4 and 3.0. [It is more than noise](a-cache-for-starts.md#do-cold-nodes-refuse-more-than-040s-did).

## What is left

- **Subscribers take 20 s from the stall's end.** The owners have all finals after about 5. The cores are then full: the two nodes that return take 2.3 of the six, and compiling takes one in all.
- **Those nodes give finals only after 75 to 85 s.** A source's snapshot jobs wait behind its queued events, and the receiver's credit goes to its feeds. In the end they drop the snapshot.
- **Two horizons of ids may not fit.** The whole table is then spilled, as before, which happened here on the nodes with the busiest key.
- **Behind a hold, drafts are wasted** if the holder then sends events for every window. Those windows are counted from their pages.
- **One node may send all snapshots,** though they are [now spread](spreading-snapshots.md). A stand-in that has not caught up stops when an owner returns, so one source may be all that is left. This is from reading only.

## A second reading

An independent tester ran real processes with little memory, and judged all finals by brute force and with `audit`. A histogram of a heap showed drafts in every run. No total, pair or digest was wrong.

| The stall | What else happened | Events counted |
|---|---|---|
| Two holds, of 35 and 37 s | Late events and resends with other stamps and amounts, mostly at windows' edges. A power cut and a pause in mid-stall | 3.2 million |
| Two holds, with windows of 100 ms and `match_device` | The same, with an emptied node, on disks with over 4 GB free | 2.4 million |
| A hold, with windows of 10 ms | Stamps of up to 50 windows | 0.4 million |
| Two holders of a lane cut off, twice, for over six horizons | Their saved copies came at the stall's end | 3.3 million |
| Two holders dead for 45 s | Heaps of 128 MB | 2.6 million |
| A hold | Two disks filled to 70 and 90 MB free | 2.1 million |
| A hold | Segments deleted on one node and damaged on another. Both started their partitions again | 1.8 million |
| Two holds, with `memory_mb` at 2 | Views, look-ups, lists of pairs and provisional streams, and an emptied node | 78,000 |

- **An accepted loss after a stall** was not judged for its answers, because [finals did not resume](bugs/loss-after-a-stall-replays-it-many-times.md) then.
- **The excuse is narrower than the manual said.** At 1.05 times the clock's speed a backlog shrinks, and producers are still slowed after 25 to 40 s. The manual now gives the figure.
- **The two changed cases of `OverloadDetectorTest`** no longer ask for an excuse at 0.9 times that speed, which 0.4.0 promised. They are as strict about the new rule: one still requires that the excuse ends, and the other that a short stall does not end it.
- **From reading only:** a `grace` of over 2 s looks like a stall. With under an eighth of the room free, windows may then be drafted in calm, and counted from their pages after the next late event.
