# A busy hub that had lost a node fell far behind

**Fixed in the simulator.** No answer was wrong. The other hubs gave the finals, but waited for this one's lanes.

**Found by.** [The runs at the peak](../what-a-window-waits-for.md#what-stands-in-the-way), on separate machines.

**How it showed.** At 10 million events a second, london-1 was killed at second 70. From second 83 all of London fell up to 19 s behind, and its lanes changed leaders four times.

## What the logs show

| Second | |
|---|---|
| 71 to 76 | Relays read london-1's seven lanes from far holders. London is 50 ms later than usual, and level |
| 76 | **All seven lanes move to london-2,** which has the busiest merchant too. It now feeds 13 lanes, and its neighbours 5 to 7. It uses 0.6 cores more in user code |
| 82 to 83 | Its loop runs for 0.6 of the time, and waits for a core for 0.2 more. Its lane's sync takes 45 and then 92 ms, in place of 20 |
| 84 | Every other node of London, and one that we read in Singapore, begins to feed lanes that it had not. Their sockets' threads do up to a third more |
| 85 on | Commits reach london-3 seconds late, with idle cores. It steps aside at 90, and all its lanes go to london-4 |

We had suspected the restart, and lanes that are read again. But the restart came at 86, and the simulated collapse has at most two such reads. The logs have no counts of bytes or feeds, so the second and third causes below are from the simulator.

## Causes, and fixes

1. **One neighbour got every role.** Roles were spread in strides of an eighth of the region, which is 0 in a hub of under eight nodes. The neighbours now take turns.
2. **A stand-in copied each lane's last 109 s at once,** at 4 MB a second for each, though four holders had them. It now does so only once fewer than three running nodes offer them, or a reader waits.
3. **A relay asked all four other holders for a lane that was merely slow.** Each then sent all of its events too, into the queues that had made it late. While events still come, the relay now asks one at a time. After a silence it asks all, as before.

Simulated, with a fifth of the load for one merchant. One of London's nodes is killed, and started after 15 s. Cells are how far the rest of the hub fell behind at most, in s; for how many of 32 seconds that was over 1; and millions refused. Each is one run, and has the changes above it.

| | 36 nodes, 1.6 million a second | 2 million | The same, as a busy owner | Another seed of that | 18 nodes, 1 million, as a busy owner |
|---|---|---|---|---|---|
| Before | 2.9; 20; 1.15 | 8.0; 26; 2.80 | 7.8; 27; 2.56 | | 2.8; 9; 1.02 |
| Roles are spread | 1.2; 1; 0.19 | 2.3; 16; 1.75 | | | |
| No needless copy | | 1.9; 11; 1.08 | 1.7; 3; 0.92 | 1.7; 5; 1.46 | 1.6; 3; 0.86 |
| One stand-in at a time | | | 1.4; 3; 0.73 | 1.7; 3; 0.72 | 1.2; 1; 0.46 |

"As a busy owner" has the default horizon, and a scratch build in which no owner [stands in](../standing-in-at-the-peak.md), as at the real peak. In the first row they did.
The slowest window at a subscriber took 0.8 to 1.4 s in the last row, against 0.6 to 1.0 in the first.

**Tried, and not kept.** No stand-in feeds at all while a neighbour is away and another strained. It changed nothing in two of three runs, since news of strain takes longer than the burst of feeds.

**Cost.** Recent entries are on as few as three nodes until `copy_delay`, as older ones were already. A relay that needs them in that hub reads them from afar. A slow holder's best stand-in may be found only at a later turn.

**What is left.** With its cards 70% busy, the hub still refuses about 1% of the events around the move and the return. In a hub of three, each neighbour gets half of a node's work.

**Tests.** `HubAfterALossTest`.

**A second reading** found nothing to mend, on real processes at low rates. It says nothing of the peak.
Three of a lane's five holders were killed 10 s apart. The stand-ins left the recent entries after the first and the second, and all had them 10 s after the third.
Twice, three of five holders lost power in turn under load, and two came back empty. The audit and an outside checker found nothing lost or wrong.
On 18 nodes, one was killed, one emptied, two slowed and one paused, with overlaps. All 611,473 events were right, and no window took over 1 s.
