# Fresh memory

Why did hubs wait at the peak, with a third of their cores idle?

## The problem

[At half of the peak](what-a-window-waits-for.md), pairs took 988 ms at the median. Each hub's node stood still for 6 to 17 s of the run, in 220 to 350 collections. Their usual pause was 10 to 25 ms, but every few seconds some took 100 to 330.
A window needs all homes and a whole hub, so nearly every window met one. Steering then refused events, slow nodes stepped aside, and lanes changed their holders 94 times.

The long pauses followed each growth of the heap, which went from 1 to 11 GB in 45 s. Three quarters of the collector's time was in `memcpy`. So we timed the memory itself, with huge pages, on five of the machines:

| | MB a second |
|---|---|
| Memory that the machine had used within the last minute | 7,300 to 20,600 |
| Other memory, one thread | 180 to 380 |
| Other memory, four processes | 700 to 800 |

The host takes back what a machine has left free for a minute, and needs 3 to 5 ms for each megabyte that it gives again. A new cloud machine behaves alike at first.
[An earlier entry](timely-collections.md#what-is-left) knew that growth is slow, and took it for a passing cost. But ids pile up for two horizons after every rise, and so it lasts for as long as a peak does.

Growth hurts twice. G1 promotes into fresh memory within its pause. And it takes new objects' regions from the top of the heap, so each growth also moves all of those to fresh memory.

## The options

Each row is one run on the same 18 machines, at 5 million events a second with a kill. Times are in ms, as median/p99 of 60 windows.

| Option | Totals | Pairs | Verdict |
|---|---|---|---|
| As it was | 857/2,805 | 988/2,723 | |
| ZGC | 1,848/14,421 | 2,177/14,296 | **Far worse.** It has no pauses, but it ran through 12 to 15 GB of fresh memory, and so every thread waited, the node's loop too |
| 14 GB touched before the load, with 1 GB for new objects | 319/1,180 | 441/1,379 | The gain that there is to have. But every node would take most of its machine, and a fresh one would start up to half a minute later |
| Touch by allocating large arrays in the background | | | Not built. A pause can't begin while Java zeroes an array, so one region would hold up all threads for over 100 ms |
| Touch with `Unsafe` | | | Not built. A wrong address would end the process, and the call is being removed from Java |
| Pools of touched arrays for ids and pages | | | Not built. It would cover only those two |
| **A heap of a fixed size, touched a little ahead of its use** | | | Chosen |

- The heap has its full size from the start, which takes only addresses. New objects have a fixed room at the top, and old ones fill it from the bottom.
- `EarlyTouch` has the kernel fill in the top once, and the bottom to 0.4 to 0.8 GB above the old objects. `madvise` changes no byte, and holds up no pause. Java 17 can call it only through a library, so JNA was added.
- G1 would now let garbage fill half of the heap. `EarlyMarking` asks for a marking when old objects have grown by a quarter, at a time between windows' ends.
- The room for new objects is twice what it was, so [timely collections](timely-collections.md) now work at the peak too.
- The first gigabyte is touched beside the start, and no longer before it.

**Wrong guesses.** We first let the marking go by growth alone. A model of it showed that a node with little alive and much promoted then marks again before the last marking's garbage is freed, and holds 16 s of it. It now counts the collections in between.
And a lead of an eighth of the new objects' room was too little: one collection promoted a quarter of it, and took 363 ms.

## By itself, on one machine

Six nodes at 1.5 million a second of `everyday.json` for 55 s, on 32 idle cores, in turn. This machine keeps its memory, so only the very first run met fresh memory, and the rest shows what the change costs. Nothing was refused as `overloaded`, and every answer was right.

| In the order of the runs | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| All pauses, s; the longest, ms | 15.2; 161 | 3.8; 36 | 4.4; 48 | 3.6; 37 | 4.5; 61 | 3.4; 27 |
| Totals | 58/298 | 38/67 | 35/79 | 40/**116** | 32/80 | 35/56 |
| Pairs | 113/397 | 75/106 | 76/175 | 75/136 | 76/110 | 72/93 |
| Receipts | 21/141 | 17/37 | 17/36 | 17/38 | 16/34 | 17/34 |
| Pairs missed, % | 0.46 | 0.06 | 0.05 | 0.05 | 0.04 | 0.03 |
| CPU s per million | 4.46 | 3.67 | 3.52 | **3.58** | 3.53 | **3.65** |
| The largest process, MB | 2,014 | 2,402 | 2,627 | 2,397 | 2,528 | 2,337 |

## What it costs

- A node no longer gives memory back after a peak, until it is restarted.
- An idle node with a machine to itself takes more. By the flags that is 0.3 GB, and on [real machines](what-a-window-waits-for.md) the largest node took 0.2 to 1.6 GB more than under 0.4.0.
- On one machine it took 2 to 3% more CPU in the two quiet pairs.
- Before Linux 5.14, and on other systems, nothing is touched ahead, not even the first gigabyte.

## A second reading

On Java 17 and 25, a node started with heaps from 96 MB up, with an `-Xms` of its user's, and with each of the other four collectors. It ran untouched where the temporary folder was read-only, full or `noexec`. With a read-only one, JNA also logs a stack trace.
It did not start [where Linux refuses the whole heap](bugs/fixed-heap-is-refused.md). The release and its list of licences build.

With a heap of 30 GiB and up to 5,000 events a second, a node's memory had levelled off after 20 minutes, at 1,581 MB on Java 25 and 1,663 MB on Java 17. Two markings, forced with `jcmd`, then added 480 and 960 MB. That is the size of G1's bitmaps for the whole heap.

A fixed room for new objects costs a very small heap more collections. Six nodes with 110 MB each shared three busy cores, at 20,000 events a second with a stall of 40 s. None ran out of heap, and no answer was wrong. The cores were too few to judge the times.

| On Java 17 | Pauses of each survivor | Slowest window |
|---|---|---|
| 0.4.0 | 341 to 448 | 62 s |
| Now, in two runs | 559 to 698 | over 85 s, when the run ended |
| Now, with `-XX:NewSize=9m` in place of `-Xmn13m` | 387 to 500 | 83 s |

That was then tried on 32 cores with `stall-in-small-heaps.json`, just before this change and just after it. Five clusters of one version ran at once, and kept about 22 cores busy. All ten passed, with no final missing, so the flags stayed.

| For each seed | Before | After |
|---|---|---|
| 307 MB: the slowest window, s | 98, 99, 93 | 92, 93, 94 |
| 307 MB: refused as `overloaded` | 0, 0, 736 | **18,295, 69,471**, 0 |
| 110 MB at 20,000 a second: the slowest window, s | 90, 91 | 87, 89 |

The refusals are at most 1% of a run's events. One round on shared cores can't say whether they come from this change.
