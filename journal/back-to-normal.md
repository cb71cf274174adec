# Back to normal

How soon is a cluster current again after a stall, or after all of its nodes were killed, while the load goes on?

## Method

`bench/recovery.py` ran 18 nodes with `--wan` on 26 of 32 idle cores, and the generator on the other six. So a node had 1.4 cores and a heap of 2 GB. 0.4.0 holds 2 million events a second there, and 70% of that is 1.4 million.
Every answer was judged. **Each row is one run.** There was no run of 0.4.0, and no control but the time before the fault. The cut is a SIGKILL, so it loses no unsynced write.

## The bars

| Bar | |
|---|---|
| After a stall of 60 s, subscribers are current within 20 s | **Missed** on the disk. Met with the data in memory, in 16.3 s |
| Nothing is shed | **Missed** on the disk. Met in that run |
| Each restarted node is ready within 30 s | **Missed,** with 57 to 74 s until it was ready and current |
| With five views, alerts are current within 15 s of the finals | **Missed.** They never were while the load lasted |

## The stall

`recover-stall.json` at 1.4 million. Times are from the restart, in s. No answer was wrong.

| Data | Threads for a node's three partitions | Subscribers | The three nodes | Refused, in millions | Shed | Receipts at p99 |
|---|---|---|---|---|---|---|
| On one disk | 1 | 24.0 | 64, 74, 64 | 36.5 | 9.5 million | 22.3 |
| In memory | 1 | 32.4 | 67, 69, 65 | 33.4 | 10,611 | 17.3 |
| In memory | 2 | 16.3 | 62, 62, 57 | 16.9 | 0 | 4.2 |

- **The disk was at its limit** before the fault, with 490 MB a second. Nodes logged writes that took seconds. So later runs used `/dev/shm`.
- **A node's share of the cores was rounded down** to give its partitions' threads. In the stall the busiest such thread took 0.7 to 0.8 of a core while a third of the cores were idle. It is now rounded up. A machine with one node is not affected. The second row also had other changes, and a busier host.
- **The stall itself is the dear part.** Owners' threads go from 1.7 cores to 4.3, and workers from 3.1 to 7.5, since ids and pages are spilled. Events are refused before the restart.
- **The returning nodes wait for themselves.** Their sources waited for credit for 70 to 90% of the time. In one's profile, 42% of the workers' samples were spilling ids, and 29% counting windows, mostly from pages.
  It holds the two horizons of ids before the stall, and those of the stall, until its check has passed them. It also counts every window of the stall, which other owners have stored by then. Reading its archive takes 7 to 9 s before that.

Not built: to drop the archive's ids, and count nothing, once others have stored the stall's windows. The node would then need only the last two horizons, which is still a minute of events in 20 s.

## The cut

`rules.json`. All nodes are killed at second 60, for 5 s. Every alert that came was right, but some windows' had not come 30 s after the load, so all three runs fail the check.

| Rate | | Finals are current after, s | The slowest view's lag 6 and 57 s after the restart | Windows missing at the end |
|---|---|---|---|---|
| 1.4 million, on the disk | Views were 36 s behind before the cut | 19.1, with 4.6 million shed | Unknown; 116 | 283 |
| 500,000, in memory | They kept up before it | 9.8 | 73; 103 | 81 |
| The same | Shares read together | 13.2 | 72; 105 | 67 |

**Each share read the events for itself.** A view by card has a share in each of nine partitions, and each needs all partitions' events. In time they share one scan, but late ones did so only by chance.
Now an old scan is made for the shares that follow it too, and kept for them for up to 10 s. The rearmost goes first, and a scan ends where the next shared one begins.
Six simulated shares read 1.08 million events in time. After a cut they read 3.5 million before the change, and 1.6 with it. With large jobs it was 3.2 and 2.0. It costs up to a sixteenth of the memory for state.

**On real processes that gained nothing that we could see.** Views read 9 million events a second, against 8 in calm, and the slowest still made up only 0.4 s in each second. Their share is 0.7 of a core on each of nine nodes. It was nearly used up, with nine cores idle.
So some events are still read several times. We suspect, and have not shown, that a slow share's 10 s run out, and that feeds turn to other hubs after 5 s.

Even without waste, a backlog of 70 s in 15 would need nearly six times what views take in calm, and they are allowed about twice. A window of a day is further off still. **Only steps that outlive a restart can meet this bar,** and they are now in a scratch file.
