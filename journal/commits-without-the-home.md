# What a hub waits for, between a promise and a commit

**The problem.** Every window waits for every lane. On real machines the last home had synced its promise after 33 ms at the median and 131 at p99, against 13 and 19 for half of them.

## What the path needs

| Step | Needed? |
|---|---|
| The home's clock passes the window's end | Yes. The entry is appended at that moment, and waits for no slot |
| Its gateways pass it | For 10 ms at most, or their last batches would get new stamps |
| The home's loop runs | Yes, since only the home can promise. But it [need not wait for a backlog](short-turns.md) |
| The home's sync, before the entry is sent | It never was awaited |
| The home's sync, before a follower commits | **It was awaited, and need not be** |
| One particular follower | No. While finals wait, each follower gets a notice to spare |
| The sync of the hub's own holder | No, if three others' notices come first. But only that holder's loop can feed the hub |

## The change

The leader [had to be in a follower's quorum](five-holders.md#who-may-commit), because entries may overtake the configuration under which they were appended. That takes no sync, only the configuration's version, so each append now has it.
If that is the follower's own version, any majority of notices commits the entries. Otherwise the leader's notice is needed, as before.

The model changed first. All short searches of `lane.pml` in which followers count still hold, and so does the growth from three holders to five (2,872,721 states). `WITHOUT_APPENDS_CONFIGURATION` breaks an invariant.
So does a swap of two holders at once with one entry (2,873,848 states). With two entries it was stopped unfinished after 11 minutes.

A hub now pays for a slow sync at home only with the way through a second far follower: 6 to 80 ms, by the regions. An append is one byte longer, and there are no more messages.

These are the slowest totals in simulated ms, with `simulate --calm --clocks everyday --nodes 18 --fault SLOW_DISK --for 3`, on seeds 21 to 26. Calm windows take about 180.

| | 21 | 22 | 23 | 24 | 25 | 26 |
|---|---|---|---|---|---|---|
| Before | 367 | 402 | 316 | 245 | 251 | 288 |
| After | 242 | 280 | 254 | 232 | 230 | 209 |

It does nothing for a home whose whole process stands still, and that was the more common case on real machines: there the promise itself was late.

## A killed home

In the simulation, with load, a kill at the worst moment gave totals of 340 to 380 ms, against 180. On real machines at half the peak, once heaps no longer grew, the window of a kill took 280 to 410 for totals and 350 to 530 for pairs.
These are its steps for a home in us-west, by distance.

| Step | Ends at, ms | The least |
|---|---|---|
| The sockets close | 0 | 0 |
| Followers see the reset, tell each other, and vote. The neighbour at home leads | 150 | 144, its round trip to the second-nearest far follower |
| Its first entry is on three holders, and the farthest hub knows | 303 | 297 |

So the election is within 6 ms of one round trip there, and we removed no step.

- **Voting on two resets, without the round of reports,** would gain 6 ms for us-west, 18 for London and 5 for Singapore, and about 70 for Tokyo and Virginia. It would let two broken connections depose a healthy leader. Not built.
- **A new leader that promises ahead of the time** would take the dead lane off the path after its first commit. But its neighbour's own lane has lost the same holder, and takes the same longer way. Not built.
- **A killed process closes its sockets only after the kernel has freed its memory.** We measured 185 ms for each GB of small pages, and 9.5 for each GB of huge ones. On a real machine with a heap of several GB, the first peer found the port closed after 147 ms.
  So on a host without huge pages, a kill of a large node is noticed no sooner than a silence.
- A hub that loses a holder then reads over quiet links, [which took seconds to open](rising-links.md).

## A second reading

An independent tester checked the argument against the code, and found no gap. A follower can only have a configuration that its leader has saved, and a leader could already commit without its own disk.
The model leaves out unsynced writes, so those were tried on real processes and file systems, with three holders and with five, in seven rounds each.
A leader's syncs were slowed and hung, and then it lost power: alone, with another holder, with all nodes, or while a holder had been paused for longer than `away_after`. Once another holder's disk was emptied too.
No confirmed event was lost among 56,000, every final was right, and the audits passed. Nothing shows how many entries a follower committed ahead of its leader, and `recover lost` was not tried.
