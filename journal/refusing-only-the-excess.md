# Refusing only the excess

The aims: a hiccup that owners make up refuses nobody, one merchant's flood costs only that merchant, and a flood costs only its excess. The controller is still that of [steering by the wait](steering-by-the-wait.md).

**The first two are much nearer, and none is met in full.** All figures are from the simulator, one seed each unless a row says otherwise. They were taken step by step, so most are not of the final code.

## The problem

At half the peak on 18 machines, nodes refused events for 20 to 30 s while the hubs had three or four cores idle. Windows took 250 and 600 ms in turn.
Each node's log changed back and forth between the busy merchant's partition and the whole lane, and nine nodes stepped aside in one flood.

## The rigs

- *Peak:* 18 nodes, a fifth of the load for one key, and hub nodes that stop for 5 to 100 ms about every 150. After 12 s an owner of that key is killed, and after 12 more it starts again.
- *Pause:* two of twelve nodes stop for 500 ms, at 70% of the capacity.
- *Noisy flood:* twelve nodes with stops of up to 150 ms get 2.4 million events a second, where they take about 1.45.
- *Narrow links:* as in `OverloadTest`.

## What traces showed, and what changed

| Cause | Change | Gain |
|---|---|---|
| A lane refused everything once a commit was 300 ms late. What producers sent after a pause passed for a surge. Any wait of 400 ms started a limit after 0.5 s | Under the usual load, commits may be late for a second. Events that only come late are no surge. A wait may be 900 ms at first, and 400 after 4 s | Pause: 48,000 refused as `overloaded`, from 194,000 |
| A partition with a fifth of the load was just short of being hot, and ceased to be once it was cut. Under a general lag it went free if its own report was missing | It is hot from an eighth, stays so while its keys are refused, and is charged with the general lag. Others are refused once it has nothing left to yield | Peak at 1.2 million: others got 56,000 such refusals after the kill, where all keys together had got 296,000 |
| A limit counted each step without a batch as three quarters of the usual rate, and each other step in full. With few batches it hardly fell | The least rate is applied to the mean | Not measured apart |
| Links that load had filled counted as faulty. Their nodes stepped aside, and stand-ins' copies filled the other links | A node does not step aside for its link while a neighbour or a fellow owner has a queue too | Peak at 1.4 million, after the restart, with all stepping aside switched off: the others saved 863,000 a second for 512,000, and the slowest window took 797 ms for 3,283 |
| A wait that came and went pinned the limit: its rises counted twice and its falls once, and any 100 ms stopped the search for more | Falls count too, the search stops only for a wait that stands for 200 ms, and the target is 300 ms | Noisy flood, the target alone: 1,422,000 saved for 1,317,000, and a median of 540 ms for 482 |
| A rise in few, large batches was no surge | The surplus is also summed over 2 s | Narrow links, nine seeds: the first 12 s had a slowest window of 0.8 to 1.8 s, from 2.6 to 2.8 |

**The cost.** Under overload a window takes about 50 ms longer. An overload that comes without a surge is limited up to half a second of queue later. A lane whose commits stall keeps producers waiting for a second before it sends them elsewhere.

## What failed

- **Steering by the least wait of the last 300 ms,** as in CoDel. The noisy flood saved 1,459,000 for 1,422,000, but the delay made narrow links swing up to 2.1 s, against 1.4.
- **A target of 400 ms** saved 2% more than 300, and windows took 40 ms longer.
- **A first guess of 1.8 times the usual rate** saved 1% more in the first 6 s.
- **Counting a surge's surplus, with a limit from 200 ms,** made bystanders refuse beside a pausing owner in six of the first 41 seeds. A limit now starts only above its target.
- **Blaming a hot partition for as long as it is large** would never have limited a lane whose hot partition has many light keys. A unit test showed that.
- **A steady controller lost a hub.** Behind narrow links, finals were 5 to 11 s late after 80 s, where the old, swinging one stayed under 1.6. We first blamed [the estimator](one-estimator-of-delay.md), but it happened with no forgetting at all, and with each change to the controller taken back singly.
  An owner did not count once it was four times as late as the second best. The lanes that only it was late for then lost their limits, and left it behind for good. The old swings had let it catch up in each trough. That rule is gone, and the same seed then stayed under 1.2 s for 96 s.

## What is left

- Others still got some refusals after the peak's kill, and after the pause.
- A restarted node's copies still take capacity from new events: [catch-up-refuses-events](bugs/catch-up-refuses-events.md).
- A merchant's flood still [delays the others' receipts](bugs/flood-saves-less-than-capacity.md), since its events queue in links that they share.
- In the first seconds of a flood the limit is 15 to 35% below the capacity.
- No controller was removed. Each limit, and each check of health, is still there.

## A second reading

Six nodes in one process, which shared four cores with the generator, went from 60,000 to 1.3 million events a second, for 29 s. Up to 6.8 million events waited at the producers, while totals took 402 ms at the median and 1,649 at most, and did not grow later. Nothing was shed or wrong. That is one run.
One changed test is looser, on purpose: `IntakeSteeringTest` now gives a general lag of 450 ms 5 s to cause refusals, where it gave 2.
