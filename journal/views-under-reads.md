# Views under many fresh reads

**The problem.** In [the first run of views and scorers at full size](the-proof.md#a-smaller-trial-first), alerts came 26 s late, and 95% of fresh reads failed. A third of the owners' cores were idle.

**How we knew.** The two views by card were 14 to 64 s behind on most owners, and the three by merchant were current at the end. A view by card needs events from every partition, so it goes no faster than the slowest owner in its hub.
Fresh reads kept each node's loop at two thirds of a core, and noisy hosts made it late. For such a loop [the pacer](bugs/pacer-starves-views.md) cuts the share of late views to a quarter of a core, where the five views took three quarters in a profile.
A view that is behind refuses fresh reads, and their readers ask again, which keeps the loop busy. Catching up is dearer too: the median owner had read 1.6 times the events that its views needed.

## The pacer's floor

**The question** needs nodes with eight noisy cores each: is the pacer the cause? 18 such nodes took half the load of that trial, a million events and 10,000 reads a second, with and without a higher floor.

| Option | Verdict |
|---|---|
| Count only the time for which the loop waits for a core | Not built. The views' own messages crowd the loop too, and that is what the pacer is for |
| Make each late stretch once for all shards | Not built. It needs shards to keep in step, or a larger cache |
| **A share gives up two cores, and keeps up to two** | Chosen. A loop is one thread. Nodes of four cores or fewer are as before |

60 windows each, in this order, on the same machines. Times are in ms, as median/worst window, or median/p99 for receipts and reads. Nothing was shed, and no answer was wrong.

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Hubs' cores waited for the host | 12% | 8% | 9% | 13% | 20% | 13% |
| Alerts | **8,940/15,321** | 433/515 | 447/579 | 472/690 | **1,635/15,391** | 454/641 |
| Reads that failed, of 600,000 | **333,024** | 0 | 0 | 0 | **206,419** | 0 |
| A read of five views | 393/2,005 | 67/198 | 79/266 | 115/463 | 135/2,061 | 112/434 |
| Totals | 256/668 | 240/290 | 262/342 | 271/**550** | 282/359 | 249/**489** |
| Receipts | 105/224 | 99/150 | 101/164 | 109/199 | 105/228 | 102/191 |
| Refused as `overloaded` | 0 | 0 | 0 | 0 | 32,029 | 0 |
| Pairs missed | 0.7% | 0.4% | 0.6% | 1.0% | 1.3% | 1.9% |

The old build collapsed in two runs of three, and the new one in none. The old one's good run was its quietest, and the new one never met 20% of stolen time, so some of that difference may be the hosts'.
The worst window's totals were later in two of the three pairs. What the floor costs under a hundred costly views on a large machine was not measured.

## A share of their own for fresh reads, which lost

Six nodes on one machine collapsed in the same way under `scored.json`, and there the reads themselves take most of the views' share. So "Give fresh reads a share of the cores apart from the views'" gave them a third of the cores.
"Refuse a token's fresh reads while its earlier ones have queued for 200 ms" was meant to keep some reads succeeding in an overload. They ran together, on top of the floor, for 17 timed seconds after 28, at 500,000 events and 20,000 reads a second.

| In the order of the runs | Floor | Both | Floor | Both | Floor | Both |
|---|---|---|---|---|---|---|
| Seconds that the machine's cores waited for the host | 44 | 391 | 363 | 296 | 7 | 6 |
| Alerts | 4,333/8,095 | 1,031/1,714 | 11,512/16,084 | 504/868 | 228/277 | 240/326 |
| Reads that failed, of 340,000 | 209,982 | all | 283,933 | nearly all | 0 | **23,316** |
| A read of five views | 1,099/4,522 | | 1,978/4,825 | | 26/240 | 88/1,839 |
| Totals | 137/439 | **9,396/16,592** | 319/812 | **1,155/1,838** | 56/115 | 64/220 |
| Receipts | 48/412 | **13,632/18,661** | 51/556 | **6,668/13,247** | 21/61 | 25/138 |
| Refused as `overloaded` | 6,761 | 118,183 | 8,275 | 1.3 million | 0 | 0 |
| Pairs missed | 2.5% | 9.8% | 2.7% | 11.9% | 0.9% | 1.5% |

Nothing was shed, and no answer was wrong. Views were less late, but **receipts and totals paid for it, so both changes were taken back.** Our guess is that the collapse had been protecting them: a view that is behind refuses a read cheaply,
while one that is current fetches tails, hedges them to other owners when they are late, and does all that on the loop that events need. The generator shared that machine, and may have starved too.

**What stands in the way.** A read costs [a hundred times its roofline](fresh-reads.md#what-a-read-costs), so 20,000 a second are at the edge of 32 cores: they held in the one quiet run. Beyond the edge, [hedging multiplies the work](bugs/fresh-reads-collapse.md). A limit on hedges, and reads that cost less, would come before any other share.
