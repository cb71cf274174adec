# Shorter failures: suspecting the punctual sooner

**Problem.** With [resets and the entry that is due](shorter-takeovers.md), a kill was short, but a cut region still cost up to 921 ms,
against an aim of 800. A fault that resets no connection waited for fixed timeouts, and then for the next tick.

## Measuring

`./tidemark simulate --calm --nodes 48 --clocks everyday --seeds 1..24 --fault REGION_CUT` strikes one node or its region for four
windows. The moment lies between 50 ms before a window's end and 150 ms after it, since a fault costs most just before a window's last
news has passed. Subscribers that the fault itself hits are left out. With neither this work nor resets, 12 nodes gave a worst
window of 1,156 ms for a cut region, which is close to the 1,149 that had been reported to us from real processes.

`PACKET_LOSS` loses 0.05% of messages. Each loss stalls its connection for a round trip and 200 ms, which is TCP's slowest way to mend one.

## Where the time went, and what we did

1. **Fixed timeouts.** A busy sender speaks every 10 or 20 ms, yet was waited for as long as an idle one. `SilenceLimit` allows
   140 ms beyond the usual gap. A sender that was silent for longer, and then spoke, gets the old limits back for
   the next 20 s: 400 ms for a leader and 350 for a stream. That is what prevents storms: a leader that
   pauses for 280 ms at five window ends loses its lane once, and four times without that rule. For a stream, the
   short limit only decides when another server is asked. Whether the stream counts as healthy is judged as before.
2. **Ticks.** A deadline that falls between two 50 ms ticks now has its own timer.
3. **The followers' reports crossed only after the timeout.** They are now sent early by the time that they take on the way. Nobody
   starts an election before its own timeout. On a prototype with 12 nodes, the worst cut region went from 866 to 786 ms.
4. **A new leader lost a round trip.** It assumed that its followers had its whole log. After a cut the far follower lacks an entry or
   two, and had to say so. The leader now starts from the end that the follower's vote gave.

## Figures

Simulated time, 48 nodes, 24 seeds: the slowest window's totals in ms, as the mean over the seeds and the worst. A calm window took 205.

| | before | steps 1 to 3 | all four |
|---|---|---|---|
| region cut | 716, 921 | 590, 825 | 515, 723 |
| pause | | | 422, 634 |
| kill | | | 357, 553 |
| all that a node sends is 200 ms late | | | 424, 558 |
| 0.05% of packets lost | | | 440, 639 |

"Before" is the commit "Pace a replay by how busy the lanes were, and recent copies by the lane". Empty cells were not measured.
The last three rows, and the whole nodes below, are from a variant that allows a late sender one and a half times its longest
silence, up to the old limits. It gave the same figures for the first two rows, and was not kept.

With 0.05% of packets lost, six lanes ran for half an hour each with an entry every 10, 20 and 100 ms. There was **no needless
takeover in those nine node-hours** (`NeedlessTakeoverTest`). But that test has lanes alone on their connections. On 48 whole nodes, in the
first four seconds of such loss, a lane changed its leader 0.3 times a run, which is **about five times for each node and hour**, and
over the aim of one. Feeds share the connections there, and no link has yet learnt to be wary. We did not measure whole nodes for longer.

## What failed

- We first guessed that the last 25 ms would have to come out of the 140. The milestones of one slow window showed step 4 instead.
- The change made the test of an overloaded cluster fail. Over 60 seeds, 29 of 180 lanes had already made next to no progress in that story
  before it, and 27 did after it. Elections were given up before their votes could arrive, and each left entries for the next leader to
  copy from a slow disk. The wait for an election now includes the links' measured delay, and none of the 180 stalls.

## What is left

- None of this was timed on real TCP, and simulated nodes need no time to compute.
- A link that has stalled within the last 20 s has the old limits. On a lossy network that is most busy links, so a pause or
  a cut costs more there than the table shows.
- While a node is away, windows take up to about 170 ms longer, because its lane commits between two far followers. If the far
  follower led, the near one, beside which the relays sit, would learn of commits half a round trip sooner. We did not try that.
