# What limits the rate, and bytes per event

**Problem.** Six nodes held 3 million events a second and not 4, and so did the peer. Each event is
written six times: to three lanes and three archives. We blamed the one disk.

**That was only half right.** We read each thread's time and the disk's counters during a failing run
at 4 million (e09c201). The disk took 694 MB/s and was busy 53% of the time; no thread used more than
0.4 of a core; the generator used 2.3 cores. But the collector spent more time in the kernel than in its
own code (0.61 cores against 0.52), which is how the first touch of memory shows on a virtual machine.
The page cache pays the same price, for every byte written, until it has grown to its full size:

| 2,000,000/s for 40 s, one run each, on one machine, in this order | disk, MB/s | workers' cores in the kernel | CPU s per million |
|---|---|---|---|
| packed ids, direct writes | 275 | 0.35 | 2.41 |
| before: text ids, and the first run to fill the cache | 366 | **1.65** | 3.54 |
| packed ids, through a cache whose memory had been used before | 275 | 0.35 | 2.60 |

With `dd`, six writers that each synced every 192 KB got 648 MB/s, or 660 with direct I/O; at 2 MB, 749
and 1,195. So the disk is a limit too, but a later one.

## Options

| option | outcome |
|---|---|
| Pack ids that are lower-case hexadecimal or UUIDs, two digits to a byte | **Kept.** `steady.json`'s events shrink from about 28 bytes to 20, on the wire, on disk and in memory. It is done once, where the event is written, and owners never unpack on the usual path. A saved id has one spelling, so comparing bytes is still exact. **Ids of other shapes gain nothing.** |
| Direct I/O for writes of 64 KB or more | **Kept.** No gain over a warm cache, but a fresh machine now costs what a used one does. Whole blocks go past the cache and the ragged ends through it, so no format changed. Where the file system refuses, all goes through the cache. The price: the first read of a stored page or an old entry comes from the disk. |
| The JDK's own aligned buffers for that | **Failed.** It made a fresh one for each write, and faulting that in took as much as the cache had: 2.8% of all samples against 2.7%. `OpenFile` keeps its own. |
| No archive syncs between seals | **Dropped.** An eighth fewer flushes, and no gain in CPU or in receipts. |
| Pack keys too, or compress pages with a library | Not built. Real keys are seldom hexadecimal, and each of three owners would pay to compress. |
| Archives that point into the lanes, and hold no events | Not built. It halves the bytes, but every look at the past would touch every node. |

## The limit now

One run each, of versions between e09c201 and d6c7a2e. "Waited" is how long the machine's cores waited for their host.

| offered | seconds | waited, s | saved | disk written, MB/s | disk busy | sustained |
|---|---|---|---|---|---|---|
| 5,000,000 | 27 | 1 | all | 656 | 54% | yes, and again through the cache |
| 6,500,000 | 27 | 5 | all | 843 | 68% | yes |
| 6,500,000 | 60 | 1 | 5.0 million | 649, and 165 read | 86% | no |
| 6,000,000, with 10 GB heaps | 60 | 51 | 5.1 million | 712 | 97% | no |
| 5,000,000 | 60 | 870 | 3.9 million | 419 | 87% | no |
| 4,000,000 | 60 | 86 | all, but late | not read | not read | no |

So now it is the disk, whose speed depends on the host's other guests; no thread passed half a core. We
think that memory comes next: above about 5.5 million a second, two horizons of ids outgrow half of a 5 GB
heap and spill to that same disk. That would explain the reads in the third row, but we did not confirm it.

**Wrong guess.** After the short runs we believed in 6.5 million. A run must last two horizons.
