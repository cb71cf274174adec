# A flood and its excess

The aim: a flood of events or reads costs only what is too much. This file has the bars as measured on real processes, and what was tried on the limit of [steering by the wait](steering-by-the-wait.md).

## Narrow links

[The bug](bugs/narrow-links-delay-finals-in-a-flood.md) has the trace. The rigs are simulated, with twelve nodes of `Burst` and four to twelve seeds for each row.
*Links* is as in `OverloadTest`. *Flood* is 3.9 million events a second for 10 s, and *busy key* 2.6 million for 8 s. Rates are in thousands a second.

| | Links: slowest totals, ms | Flood: saved | Busy key: saved |
|---|---|---|---|
| Before | 1,001–1,279 | 1,519–1,559 | 984–1,006 |
| Twice the first debt | 914–1,247 | | |
| No quicker learning in calm | 975–1,030 | | 963–988 |
| Both | 858–916 | 1,459–1,509 | 952–970 |
| No quicker learning, and the wait's trend counts twice | 911–973 | 1,486–1,495 | 983–1,003 |
| **No quicker learning, and three times the debt, up to 0.5 s of the limit in place of 1** | 859–917 | 1,484–1,522 | 966–1,006 |

Counting the trend twice made a flood's windows take 250 and up to 780 ms in turn, and the swing grew. We first blamed the lane's probe for the second peak, but it was gone without any change to that.

**The cost.** A flood saves 2 to 3% less in its first 10 s. When two owners pause for 500 ms at 70% of the capacity, 118 to 194 thousand events are refused, against 92 to 160.

## A wait that stands

A wait of 450 ms on all partitions had taken up to 5 s to cause refusals, since [a hiccup is given time](refusing-only-the-excess.md) whether or not it is being made up. The last column is that pause, over eight seeds, before the changes above.

| | Refuses within 2 s | Refused in the pause, mean, thousands |
|---|---|---|
| Before | No | 122 |
| The allowance runs out in 2 s, of those in which the wait does not fall | No | |
| It runs out four times as fast while the wait is at its highest | Not run | 194 |
| A limit begins once the wait has not fallen for 1 s | Not run | 170 |
| **For 1.5 s, and then without any credit** | Yes | 128 |

`IntakeSteeringTest` has its 2 s again.
