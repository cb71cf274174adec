# The proof on separate machines

**The question.** Does the release archive, with TLS and default settings, meet each aim behind 400 gateways: in calm for 600 windows, with five views and scorers, through faults until all are whole, and at the peak with a kill?
[Earlier runs](where-the-time-goes.md) were shorter, had no views, and stopped looking before all were whole. One machine holds neither the load nor the gateways.

## A smaller trial first

Two things must be known before the full run, and need only 36 nodes, 60 gateways and 24 generators:

1. Do five views and their scorers hold at 2 million events a second, and how fast do they fill the disks? One machine has held only a quarter of that.
2. Are 36 nodes quicker than 18 at that load? Each would do half the work, but a window would wait for twice the lanes.

The code was b66c62042, and the method [that of the earlier runs](where-the-time-goes.md#method). The three ran once each, on the same machines. Times are in ms, as median/p99. Nothing was shed or refused as `overloaded`, and no answer was wrong.

| 60 gateways, 2 million a second | Hubs' cores waited for the host: mean, worst machine | Totals | Pairs | Receipts | Pairs missed | CPU s per million; of that, gateways |
|---|---|---|---|---|---|---|
| 36 nodes, 70 windows | 5%, 18% | 181/278 | 219/281 | 93/139 | 1.0% | 9.9; 1.9 |
| 36 nodes with five views and 20,000 fresh reads a second, 125 windows | 14%, 54% | 248/543 | 306/807 | 101/207 | 4.3% | 30.2; 1.7 |
| 18 nodes, 70 windows | 15%, 32% | 227/322 | 283/527 | 98/167 | 1.6% | 8.3; 1.9 |

- **36 nodes were quicker, for a fifth more CPU,** so the full run has 36. A hub's node filled its disk by 20 MB a second, and by 40 with views.
- **A gateway's cost hardly depends on its load.** One took 6.4% of a core for 33,000 events a second here, and 4.2% for 5,000 in the earlier runs.
- **The views did not hold.** Alerts came 26 s late at the median, and 95% of fresh reads failed, while a third of the hubs' cores were idle. Those are [a story of their own](views-under-reads.md).

## The full run

The release archive of 9c09d5abb ran with TLS and default settings on 400 gateways of one core and 36 nodes of eight, which is 688 cores. 42 generators had four each. The machines' own clocks agreed within 0.2 ms (chrony's RMS offset).
As the manual advises, `tcp_slow_start_after_idle` was 0. The views followed the calm run on the same processes. The folders were emptied before the faults, and again before the peak. Each row is one run, with a new seed.

| | Windows | Hubs waited for the host: mean, worst | Totals | Pairs | Receipts | Refused as `overloaded` | Pairs missed | Stamped again | CPU s per million; of that, gateways |
|---|---|---|---|---|---|---|---|---|---|
| The limit | | | 134 | 144 | 76 | | | | 0.27 |
| The aim, at p99 | | | 190 | 250 | 120 | | | 0.1% | 8 |
| 2 million a second | 480 | 10%, 39% | 202/312 | 240/384 | 96/145 | 0 | 0.4% | 0.2% | 16.3; 7.4 |
| With five views and 20,000 fresh reads a second | 125 | 13%, 45% | 246/451 | 297/483 | 103/212 | 0 | 0.8% | 0.3% | 38.6; 7.5 |
| With faults, without views | 210 | 11%, 47% | 216/673 | 255/794 | 97/217 | 848,000 | 0.8% | 2.1% | 23.0; 11.0 |
| 10 million a second, with a kill | 120 | 14%, 45% | 363/776 | 509/986 | 106/258 | 1.2 million | 2.1% | 0.5% | 7.3; 2.2 |

**Nothing was shed, and no answer was wrong, lost or doubled, over 3.3 billion events.** All finals were worked out again, and the alerts of 88,918 of the views' keys.

- **In calm every aim is missed.** Totals took 1.5 times the limit at the median and 2.3 times at p99. 148 of 480 windows were within 190 ms, and the slowest took 394.
- **The views held,** [after the pacer's change](views-under-reads.md#the-pacers-floor). Alerts took 526/790, and no read failed. A read took 157/466, and a payment was in one after 283/752, where the aim is 200. Their ten-minute windows were not yet full.
- **The peak held,** at 9,999,189 events a second. One window took over a second: 1,205 ms for totals and 1,356 for pairs. The aim of 350 for pairs is missed even at the median.
  Others' receipts took 106/248 beside the hot merchant's 106/334, but 495,000 of the refusals were theirs. The node that was killed was ready 59 s after its start, when the load had ended, and whole after 64.

| Killed for 15 s, at 2 million a second | The slowest totals; pairs | Ready after the start, s | Whole, s |
|---|---|---|---|
| Two holders of one lane | 673; 794 | 14 and 20 | 18 and 23 |
| All six nodes of a hub | 816; 836 | 13, 14, 15, 16, 18 and 26 | 18 to 29 |
| 132 gateways | 270; 290 | | |

So no window took a second, and the gateways' death stayed under 400 ms. Four of eight nodes missed the 15 s. 479,000 copies were also refused as `unavailable`, and the slowest receipt took 2.3 s.

**Don't read these as gains over [the earlier runs](where-the-time-goes.md#after-the-work-on-speed).** Those had other machines. In calm they had half the nodes, whose hubs lost twice as much to their hosts. At the peak they had 24 generators that sent, where this had 36, and their clients' threads were full.
Subscribers also [no longer time their own check](from-owner-to-subscriber.md), which is about 2 ms. [Leaving a late relay](a-late-relay.md) came in between and aims at the peak, but we did not run the peak without it.

### Where the time goes

| From the window's end | Calm: half of the machines | The last | The peak: half | The last |
|---|---|---|---|---|
| A lane's promise is on its home's disk | 13/19 | 33/131 | 17/22 | 80/321 |
| A relay has all of its lanes | 107/142 | 150/283 | 138/184 | 302/3,609 |
| An owner's totals are computed | 141/245 | 162/339 | 231/531 | 488/3,764 |
| A subscriber has all totals | 172/289 | 202/312 | 303/610 | 363/776 |
| It has all pairs | 208/341 | 239/384 | 444/688 | 509/985 |

In calm, hubs' nodes computed for 7% of their time, were in the kernel for 11%, and were idle for 72%. At the peak that was 26%, 18% and 43%.

### What stands in the way

| Gap | The measurement | What might close it |
|---|---|---|
| A window waits for the slowest lane | One machine was last to sync in half of the calm windows, and the last sync took 131 ms at p99, against 19 for half of them | Machines with cores of their own, which we never had. Or a stricter rule for giving up a lane |
| The median itself is over 190 | The quickest window of 480 took 166 ms. About 13 go to the promise and its sync, and [10 to 15 to delivery](from-owner-to-subscriber.md) | Encoding finals once for all readers, and sending a promise on before it is synced at home |
| Gateways' CPU | 7.4 s per million at 5,000 events a second each, and 2.2 at 25,000. Most is a fixed cost of waking | Fewer wake-ups. The 36 nodes alone cost 9.0, so the aim of 8 also needs fewer nodes, which were slower |
| Pairs at the peak | They follow totals after 146 ms at the median, and 38 in calm | Not traced |
| A restart | A node needed 3 to 11 s to answer a probe, and 7 to 20 more to be ready | A cache of classes and compiled code in the release |
