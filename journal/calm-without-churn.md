# A calm cluster refuses nothing

## The problem

[On 400 machines](fleet-with-hubs.md#the-second-run), 200 s without any failure brought 58 verdicts of [sluggishness](sluggish-nodes.md) and 624 changes of holders. The run refused 235,427 events as `unavailable`.
At its end 42 nodes were out, and so not ready. The logs and each machine's record of stolen time show four causes.

1. **A sluggish node handed over its own lane,** and then refused each batch with which a client tried it again. The nodes that refused most are those that were out.
2. **Most spells were over before the work had moved.** Of 276 spells with over 30% stolen, 184 lasted 10 s or less, and 18 lasted 30 s or more. A verdict took 5 to 9 s, and a snapshot 10 s more.
   Of the 42 nodes that were out, 36 waited 5 ms or less by then.
3. **Half of the verdicts fell outside the hubs.** There a final waits only for a node's own lane. Its notices as a follower already have a spare, which comes 2 to 10 ms later.
4. **37 verdicts came before the load began,** half of them within 5 s of when new processes were first judged. So each hub began with its quota nearly full.

## How much can replacing gain?

We replayed the 200 hub machines' records. A machine is *bad* in a second in which it loses over 36%, and its work has moved 4 s after a verdict.

| Bad seconds before a verdict | Verdicts in 225 s | Bad machines at work, on average | Windows of 169 with none |
|---|---|---|---|
| 2, about as it was | 88 | 2.8 | 12 |
| 6 | 58 | 3.8 | 1 |
| 12 | 31 | 4.6 | 1 |
| **18** | 18 | 5.2 | 1 |
| never | 0 | 6.8 | 0 |

A window waits for the slowest, so three bad machines cost nearly as much as seven. **No verdict cures a noisy cloud.** It can only remove the machine that is bad for good, among others that are quiet.

## The options

| Option | Verdict |
|---|---|
| Remove the mechanism | One lastingly slow machine in each hub [cost 60 ms](sluggish-nodes.md#figures) in every window |
| The node passes its events to a neighbour | A receipt would come from another lane than the one that has the producer's hold. Not built |
| Tell clients to go elsewhere | Only the Java client would listen. Not built |
| **It keeps its own lane, only hubs spare nodes, and a spell must have cost enough** | Chosen |

A node adds up its usual wait, once a second, while that is 10 ms or more and it has no excuse. Each other second takes 5 ms off. It steps aside at 300 ms: after 30 s at 10 ms, and after 6 s at 50.
The owner of a hot key does not wait, since its trouble will last. From a wait of 100 ms on, or when it is starved, a node gives up its own lane as before.
One that recovers now gets that lane back after 2 s, and only its other work after a minute. Three nodes that were starved while they started had been without their lanes for over a minute.

The price is that finals still wait for a sluggish home, though it has little else to do.

## Figures

400 simulated nodes with [noisy neighbours](fleet-tail.md#the-rig), for 22 s. New processes were excused for 10 s instead of 30. One run each, and their spells differ.

| | Verdicts | Takeovers | Changes of holders | Refused as `unavailable` | Totals, mean ms |
|---|---|---|---|---|---|
| Before | 8 | 14 | 50 | 276,800 | 229 |
| After | 1 | 0 | 7 | 0 | 233 |

The one verdict was on the busiest partition's owner. So short a run can't show how many others would follow. By the replay above, a fifth as many as before would.

## A window that seemed 4.7 s late

`check/run --short` showed that in three runs of five, when a region was cut off or paused. In the two cases that we traced, one of the check's producers had a hold on the victim at that moment.
A lane's next leader honours such a hold for 5 s, as the guarantees say. Without one, the same faults cost 0.3 to 0.4 s.
