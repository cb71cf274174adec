# Charging for work in the simulation

**Problem.** On 400 real machines, a killed region made its stand-ins replay all lanes, and finals were up to 8.5 s late. The
simulation had shown none of this, because a task took no time there. In 600 seeds no load control had ever acted.

```sh
./tidemark simulate --calm --clocks everyday --nodes 48 --seeds 6 --load 5000 --fault KILL,REGION_KILL --for 15 --explain 600
```

This prints a row for each phase: a fault's first ten windows, the rest of it (`_lasts`), and the time after it (`_ends`). Then it
says which lane, relay and owner each window over 600 ms waited for. Every answer is checked as in any other run.

## The model

A task still runs at one instant, but it runs up a bill (`world.SimulatedCpu`). What it sends leaves when the work so far would have been
done, and its thread's next task waits for all of it. Threads, the compiler and the network card share two cores. `world.CostModel` has the prices.

| What | Price | From |
|---|---|---|
| A message, at each end | 40 µs and 1.7 ns a byte, and 20 µs to wake a thread | [where the CPU goes](where-the-cpu-goes.md) |
| A disk call; a sync | 15 µs and 3 ns a byte; 60 µs | the same |
| An owner's work on events | 10 ns a byte, known from a counter of the node | the same. The prices of bytes add up to 2.4 s for a million events; we measured 2.5 |
| Looking through a lane for one relay | 0.5 ns a byte, likewise | a guess |
| The network card, at each end | 60 to 200 µs and 10 ns a byte | 48 real machines were 45% of a core busy while their nodes used 16% |
| A new connection | two round trips. It closes after 5 s without use | the transport |
| A new process | five times slower at first, and warm after 3 s of work | restarted real nodes used about 12 CPU s more |
| A kind of worker that calm never uses | the same, for 0.4 s of work | at a first replay, real nodes used 55% of a core more for 3 s |

**One event stands for a hundred.** Its id ends in a filler of 56 tildes, and wherever the filler turns up, in a message or a file, it is
charged as the bytes of a hundred events. So the model needs to know no format, and headers are not multiplied. Every `host.SizeLimit` in
bytes shrinks to match, which is why **a limit in bytes belongs there**. Regions and partitions get `everyday.json`'s uneven shares.

**Two horizons of history** are simulated in full before the first fault, with ten events to a batch. We considered two cheaper ways and built
neither. A short horizon with heavier events would end a paced replay too soon, and history written at a slow `pace` needs a restart of all nodes.

## Against real machines

5,000 events a second for each node, seed 6, which kills Virginia. Single runs; times in ms. *Before* is the engine that replayed
all lanes, with `ReplayPace` scaled by hand. *After* starts from snapshots, and has the other changes of the same round. The real figures are
dee1ede's, measured from outside, and the real runs kept the region away for longer.

| | 48 real | 48 before | 48 after | 400 real | 400 before | 400 after |
|---|---|---|---|---|---|---|
| Calm: totals / pairs | 240 / 330 | 208 / 269 | 188 / 215 | 251 / 379 | 237 / 497 | 192 / 219 |
| Calm: CPU s for a million events | 31 | 26 | 30 | 47 | 32 | 36 |
| Region away: totals / pairs | 255 / 655 | 275 / 675 | 196 / 237 | 420 / 930 | 695 / 1,003 | 371 / 371 |
| It is killed: slowest totals | 865 | 426 | 278 | **8,520** | **1,029** | 425 |
| It returns: slowest totals | 2,290 (20 nodes) | 1,523 | 426 | 4,093 | not run | 310 |
| Read beyond calm while away, GB of lanes + of disks | | 7.4 + 5.8 | 0 + 1.4 | about 185 of lanes | 161 + 141 | 0 + 9.4 |
| Mean CPU while away, node + card, % of a core | | 23 + 25 | 15 + 22 | | 65 + 56 | 19 + 27 |
| Refused as overloaded while away | | 0 | 0 | 69 million in the run | 539,000 | 0 |

The region was away for 20 s at 48 nodes, and for 16 s (before) or 14 s (after) at 400, where the replay had not ended by then.

**The model shows the storm's cause and its growth, but not its height.** At 400 nodes the replay reads twenty times as much as at 48, every
node's CPU trebles, the busiest machine is saturated, and events are refused. But the slowest window takes 1 s and not 8.5, and
no live node loses its lane, while real lanes changed leaders 1,110 times. Judge bytes and trends here, and confirm times on machines.
The calm column of *400 before* is also off: 1% of its events are refused, which real machines did not do, and we have not found out why.

The engine of *400 after*, a few commits later, then ran on 400 real machines: 226 / 277 in calm, 265 / 315 with the region away, 855 at the
kill and 320 at the return. So the model was right that no window takes a second, and half too low at the kill.

### The swap after a region's death

The real 855 ms came six seconds after the kill, when 268 lanes changed holders and 66 snapshots began within two seconds. The median machine of
the nearest region went from 73% of a core to 136%, and the busiest to 184%. In the model most slow windows wait for one node, which relays the hottest
partition's column and also stands in as that partition's owner. We tried slower copying, at 400 simulated nodes with a horizon of 12 s, one run each:

| In the 14 s after the kill | Slowest totals | Slowest pairs | Refused |
|---|---|---|---|
| As it is | 411 | 414 | 0 |
| Snapshots at a quarter of the rate | 360 | 538 | 5,200 |
| Recent lane entries at a quarter too | 434 | 591 | 5,000 |

Neither is a gain, so we changed nothing. Not tried: stand-ins that avoid the relays of their own column, and swaps spread over some seconds.

## What it leaves out

- Lost packets, TCP's windows and the transport's own queues. Real bursts caused retransmissions, and the test network delayed first packets to a peer by up to seconds.
- The collector's pauses, the page cache and the disk's own speed.
- The clients' cost, and their backlog: a refused batch goes to another node 100 ms later. Finals are charged at their simulated size.
- Hot keys. A hot merchant's events are spread over the keys of its partition, so counting pairs is nearly free.
- A task is billed when it begins, so a very short phase can show more CPU than two cores have.
- Limits that are scaled also count headers, so they bind somewhat earlier than real ones.

## What we tried

| Version | Outcome |
|---|---|
| Even load, equal machines, a card that only limits to 1 Gbit/s ("Charge for work in the simulator, and measure faults phase by phase under load") | **No storm.** With the old replay at 400 nodes, every owner had every window within 350 ms while the region was away. |
| The card's CPU, the compiler, machines that differ twofold, an uneven load, and cold workers | The cluster's own start then caused a storm, and one owner was still 5 s behind a minute later. The kill took 5.8 s, but for that reason, so we threw the figure away. |
| The same, with all code that runs during the warm-up counted as warm | Kept. |

Our wrong guess was that the replay's bytes alone made the storm. Spread evenly, they cost each node about an eighth of a core.

A simulated second at 400 nodes took 6.5 s and 110 MB. Batched history, huge pages (`-XX:+UseTransparentHugePages`) and files that share their pages
between cache and platter brought that to 3.3 s and 60 MB in the history. A whole run above still takes 9.5 minutes and 7 GB on a busy machine; the profile is flat.

## The test

`FailureCostTest` kills a region at two sizes, and divides all bytes beyond calm by the nodes lost. From 6 to 18 nodes that grew from
144 to 341 MB with the replay, and grew from 60 to 76 with snapshots. The limit was 1.5 times, and is [now 1.3](bugs/failure-cost-counts-scrubbing.md). The slowest window may take a second.

## Overload in the random seeds

About one seed in eight pays for its work, with events that stand for 3,000 to 10,000, and has a flood of 2 to 4 s while machines are slowed
(`fault.OverloadFault`). A sweep prints the share of seeds in which each load control acted. Of 1,000, owners were strained in 7%, homes were asked
for relief in 1%, intake was throttled in 8%, a feed ran out of credit in 5%, and the copy throttle held a request back in 7%.
Without overload, the last two act in 1% and 3%. Timed side by side over 150 seeds, all this costs 2% more CPU.
The first 300 seeds found a throttle that refused all events for good ([bugs](bugs.md)).
