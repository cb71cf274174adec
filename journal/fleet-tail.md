# Where a window's time goes on 400 noisy machines

## The problem

[The second run](fleet-with-hubs.md#the-second-run) had totals after 274 ms at the median, once warm. With hubs in us-west, London and Singapore, distance needs 134.

These are medians in ms, from all nodes' stage gauges and the subscribers' logs.

| | us-west | London | Singapore |
|---|---|---|---|
| Light from the farthest lane | 83 | 119 | 115 |
| That region's usual clock has passed the window's end | +7 | +13 | +6 |
| Its sync | +3 | +2 | +2 |
| The slowest of a row's 22 homes and 22 followers, and the hop to the relay | +28 | +28 | +37 |
| The slowest of those rows, and the hop to the owner | +26 | +17 | +21 |
| Computing | +1 | 0 | +1 |
| **The usual owner has totals** | **148** | **179** | **182** |
| Light to its farthest subscriber | +52, Tokyo | +10, Frankfurt | +1 |
| The slowest of 66 partitions, mirrors, and the subscriber itself | +43 | +70 | +66 |
| **That subscriber has all** | **243** | **259** | **249** |

The last of six subscribers adds 15. Clocks were within 4 ms of each other.

- **The usual partition came quickly.** In the run towards the peak, the subscribers timed one partition by itself. While the load was the same, us-west had that one after 156 to 171 ms in half of the windows, and the last after 207 to 325.
  The subscribers' times gather near those of the second and third hub. That fits [the fault that was mended since](subscribers-and-stand-ins.md), and [few owners now step aside](calm-without-churn.md).
- **The subscribers shared their machines with producers.** Those lost up to 1.1 cores to other tenants, and spent up to 1.4 in the tunnel. A window's time did not follow their stolen time (rank correlation -0.03), but it did follow that of all nodes (0.38).
  In the later run, though, Tokyo's subscriber alone took up to 987 ms. So with 18 parts, subscribers now send nothing.
- **Collections hardly count.** A node stood still in them for a quarter of a percent of the time.
- **Stolen time is the rest.** At any moment about seven of the 200 hub machines lost over a third of their time. Around a window's end a hub node handles about 110 messages for each step, and steps came every 15 ms. Such a machine is then full.
- **Hub nodes sent 100 probes a second,** all at those steps.
- **Handshakes took 4 and 7% of the CPU** of the two nodes that we looked at, in calm.

## The rig

The simulator's fault `NOISY_NEIGHBOURS` gives every machine the measured spells of stolen time, and collections:
`simulate --calm --clocks everyday --nodes 400 --load 5000 --set horizon=3s --fault NOISY_NEIGHBOURS --for 22`. We cut short the phases around the fault, and a run then took seven minutes.

Without any tuning, its hubs' usual owners were fed after 146, 185 and 167 ms. With no stolen time they take 108, 141 and 135, and subscribers 164.
It has no probes, and its longest stops are about twice the measured ones. A mean of 22 windows is good to about 4 ms.

## The options

Means of about 22 windows, in ms, on two seeds with different spells.

| | Totals | Pairs | Usual owner fed: us-west, London, Singapore | Messages for each node and second |
|---|---|---|---|---|
| Before | 233, 229 | 260, 258 | 147, 177, 166 | 961 |
| **Fewer steps** | **217, 215** | **238, 245** | 144, 165, 162 | 888 |
| With that, the last lanes are read from a second holder too | 216 | 247 | 147, 160, 156 | 920 |
| With that, a slow node gives up its relay at once | 219 | 238 | 141, 164, 166 | 888 |
| With both of those (c1151ca2), on the second seed | 218 | 244 | 142, 156, 156 | 922 |
| With fewer steps, and no mirror for the soonest owner | 210, 219 | 229, 239 | 144, 162, 160 | 886 |

The second holder is only 2 to 10 ms behind the first, so we had expected most from it. But the delay is spread over homes, followers, relays, owners and mirrors, and it adds to the relays' load.
It would also send two thirds of all events between regions once more. None of the last four rows was kept.

**Fewer steps.** From about 170 nodes on, a lane now takes the steps at 0, 25 and 70 ms, and no longer those at 40 and 55. Such a cluster's stamps were 24 ms wide at p99, so its pairs wait for the step at 25.
If stamps are 30 to 90 ms wide, pairs now come 15 or 30 ms later.
When a region of 180 simulated nodes was killed, the slowest window was within 2 ms of before on six seeds without load. On one with load it took 565 ms, against 490.

**Probes only after a loss.** A probe follows any write that is not acknowledged within some milliseconds, and Linux delays most acknowledgements for longer. A node now probes near peers only for a minute after it has lost a packet to one.
At one loss in 8,000 that is nearly always. A first loss costs a feed the time until its next step. On real TCP, twelve nodes sent no probe in 25 s without losses, and 2,077 at one in 1,000.
The gain in time was not measured.

**More news in gossip.** A node checks with a lane's five holders whenever its news of that lane has had a gap, in case the lane has gone back. With eight lanes in a message, a large cluster always had such gaps by chance.
144 calm simulated nodes opened 3,945 connections in about 20 s. With up to 32 lanes in a message, and the same limit for a gap, they opened none.

## The roofline

On these machines, 190 ms at p99 is out of reach. A home's pause can't be raced, since only it can promise its lane's frontier. In the simulator, news of the last home's sync alone reached us-west after 115 ms on average, which is 167 in Tokyo
before any follower, relay, owner or mirror has run. On quiet machines the same code takes 163.

Receipts in Virginia and us-west need a round trip of 76 ms, up to 8 in the producer, up to 22 for the lane's next slot, and two syncs. That is 112 at worst with no noise at all, so we did not try for 115.

## Wrong guesses

- That the busiest partition's owners were last. They were fed and had totals as soon as the others.
- That moving work off slow machines would cure it. [Most spells are too short](calm-without-churn.md#how-much-can-replacing-gain).
- That 96 simulated nodes would do. Their hubs have room, so the same noise cost them 26 ms, and brought no verdict.
