# What stands between a window's last event and its finals

At the peak, pairs followed totals by 146 ms, against 38 in calm. Where did an owner spend that time?

## The probe

`bench/probes/owner-at-peak` runs one node's real threads, shards and archive, without a network. It has two partitions of 667,000 events a second and about 130,000 keys, and the first has 2 million more for one key.
Six regions bring their events 25 to 110 ms late, at the real steps, and four readers follow each stage. Times run from the moment at which the last region's frontier is due at the window's end.
Pairs need the step at 25 ms, so the limit is about 1 ms for totals, and 26 for pairs.

`stolen=0.2` stops each of the owner's threads for a fifth of its working time, 5 to 50 ms at once. `rivals=3` adds three threads that each fill a core half of the time.
A rival alone does not stand for a noisy host, since the kernel moves a thread to a free core, and can't do that when the host has taken the core.
The probe prints a digest of all finals. It was the same for all builds in every comparison below.

## Where the time went

Medians in ms, from timers round each step, on seven cores of a shared machine. The heap was touched beforehand. One run each.

| | Hot partition: before | After | Ordinary one: before | After |
|---|---|---|---|---|
| Encoding the totals | 5 | 5 | 5 | 5 |
| Cutting four readers' shares, for each stage | 5 | 3 | 5 | 3 |
| **Totals,** with the last events and the queue | **18** | **15** | **14** | **11** |
| The join after the step at 25 ms | 62 | 4 | 20 | 2 |
| Adding the pairs to the totals' bytes | 3 | 2.4 | 3 | 2.4 |
| The finals' digest | 1.6 | later | 1.6 | later |
| **Pairs,** with the step, the queue and hand-overs | **120** | **43** | **68** | **38** |

So it was the join. A partition with over 1.2 million events a second [left all of it to the end](pairs-before-the-end.md#a-second-reading), and any other still had both edges to do.
With a heap that grows, the same old code took 121/245 and 165/305 ms for the hot pairs, as median/p90, since pauses touched new memory.

## What was changed

Each row is one run on that machine, against the row before it.

| Change | What it gained |
|---|---|
| Early jobs fork, so a hot key has them too. The head is counted in the first job, with its own small table of keys. When the window closes, one job counts all but the later signals, beside the sending of the totals. The loop adds those itself, without a job | Hot pairs 120 to 46 ms, and ordinary ones 68 to 40 |
| Shares are cut by words, and ranges of hashes tested without a branch. Streams are served before the digest and the archive's list | Hot pairs 46 to 43, and ordinary ones 40 to 38. A share takes 0.7 ms, and took 1.1 |
| Behind a backlog, batches with events before the awaited frontier go first, up to four slices at a time | Nothing without a backlog. With `stolen=0.2 rivals=3`, hot totals went from 43/165/492 to 28/76/132, as median/p90/worst, and pairs from 101/200/527 to 98/185/265 |
| Tables of ids grow by the recent rate, and not only in a partition's first minute | After a sixfold rise, loops allocated 188 MB a second, and not 264. A short burst may now leave a table up to three times as large as it needs, within the same limit as before |

**Why a backlog can be overtaken.** A near region's events arrive up to 85 ms before the frontier does. By computation, of the last 30 ms of arrivals at a window's end, under a third bear on that window.
No result depends on the order of events. A frontier goes ahead only with every batch that has an event before it, which the shard reads from the batch's own stamps. Nothing overtakes a task that is no delivery or query.

## In turn, on an idle machine

Old and new differ only in those four changes. Each ran three times, with new seeds and 35 windows, the four cases at once on eight cores each. Heaps were touched beforehand.
Times are the first partition's, in ms as median/p90, in the order of the runs. The host kept the first old run's cores waiting for 177 s, and the others' for under 1 s, so leave that one out.

| | Totals: old | New | Pairs: old | New | Cores: old | New |
|---|---|---|---|---|---|---|
| The peak | 26/146, 18/26, 16/26 | 14/20, 15/23, 14/19 | 138/298, 116/126, 115/127 | 42/47, 44/53, 42/49 | 2.6, 2.1, 2.1 | 2.0, 2.1, 2.0 |
| `stolen=0.2 rivals=3` | 1,511/5,996, 48/187, 29/92 | 24/89, 17/59, 26/73 | 2,206/5,636, 237/316, 221/328 | 74/175, 58/133, 78/133 | 4.0, 3.6, 3.6 | 3.4, 3.6, 3.4 |
| `match_device=true` | 27/1,396, 16/26, 16/25 | 15/20, 14/21, 14/24 | 239/1,720, 173/203, 176/202 | 60/71, 66/81, 52/64 | 3.4, 2.7, 2.7 | 2.6, 2.7, 2.4 |
| Calm: `rate=167000 hot=0` | 8/26, 5/7, 5/7 | **7/8, 7/8, 6/8** | 44/65, 38/41, 37/42 | 31/33, 30/32, 31/33 | 0.5, 0.4, 0.4 | 0.4, 0.4, 0.3 |

One new run with stolen time had a window of 624 ms, which we did not trace. The probe has no receipts, refusals or missed pairs to compare.

**Calm totals came about 2 ms later,** when the closing job was woken before they were sent. So we timed the other order in turn too, on a noisier host, in three runs of 20 windows. It also copied keys plainly again, where words had gained nothing.
Calm totals took 8, 6 and 6 ms at the median, against 14, 8 and 8. But the hot partition's pairs took 80, 52 and 54, against 105, 47 and 45, since its closing job then ends after the next step. The first two runs had the noisiest host.
So totals go first, except in a window of over a million events. That mix was not timed by itself.

## What did not help

- **Varints without branches** left the encoding of totals at 4.7 ms. We think that it waits for memory.
- **More spare pages after a late frontier** saved 9 of 145 MB a second, with a stall of 3 s in every 10. It is in the history, and reverted.
- **A wrong guess:** that a hub's reads of its disk were the join's. A profile from separate machines had lanes that were read for late feeds, checks of resends, and scrubbing.

## What stands in the way

- **A fork waits for a thread that is stopped.** The hot partition's intake takes about a core in all, so its loop meets all stops of that core's worth, on whichever thread they fall. Parts that change the state can't be run twice.
- **The totals are encoded after the window's end,** in 5 ms. Few keys change in its last step, so encoding earlier and patching those should leave about 1. Not built.
- **A resend whose first copy has left the memory** holds the frontier until the disk has answered. The probe has no such resends.
- **Pauses.** A collection at a window's end adds its whole length.

## A second reading

An independent tester read these changes, and judged 45 million events by brute force, in seven runs on real processes with pauses, cuts and power cuts. Every final was right, and no owners' digests differed.
The runs had a key with up to 97% of the events, 9% of repeats, stamps of their own up to 500 ms wide, graces up to 12 s, `match_device`, `within` from 10 to 150 ms, and 24 MB of memory.
Early jobs were seen to fork in only one run, whose stamps were spread over 9 s. With 150,000 punctual events a second, a stretch is too small for that.
