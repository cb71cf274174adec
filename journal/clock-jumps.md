# When most clocks jump

**Problem.** The [check against peers](trusting-a-clock.md) believed any majority. With `keep = 90d`, two of three
clocks ran a year ahead for 30 s: every node deleted its history, and the frontiers stood a year in the future. A test
from outside found it, on real processes. The simulation had jumped most clocks, but never by much while `keep` was set.

Two things were wrong, and each has its own guard, so that neither needs the other to be right.

## Believing the clocks

**Choice.** Each node keeps a *steady time*: monotonic time plus an offset that follows the majority at 500 ppm at
most. The majority is believed while it is within a horizon of that (`ClockJumpGuard`). These were considered, and not built:

| Option | Why not |
|---|---|
| A limit on each step | Many small jumps, or a clock that races, get past it |
| A fixed offset, taken at the start | A crystal that is 50 ppm off reaches a horizon of 30 s in a week |
| An offset on disk | Monotonic time starts anew at each boot, and the time for which a node was down is unknown |
| A vote on the steady times | Two nodes that restart would outvote the one that remembers |

**One peer's word is enough.** A node also believes the clocks if they are near any peer's steady time, and then takes
that over. This one rule lets a starting node defer, mends a machine whose monotonic clock stood still, and carries
`clock accept` from one node to all, with no message of its own. It is safe because the peer's word alone moves nothing:
most wall clocks must say the same. The steady time is copied, not reset to the clocks, or a rolling restart would forgive every jump.

It takes [two peers](bugs/one-clock-outvotes-all.md) to keep a starting node from believing the clocks, or one that has heard another see the jump too.

**What we got wrong.** At first a node told its steady time as a point. The simulation then failed in 1 of 1,000 seeds:
after two days without a majority, a node's steady time had drifted by 15 s, its peer restarted and took that over as fresh,
and both refused clocks that were right. Now it is an interval that widens while the clocks go unseen.

**Limits.** A cluster that is started from cold with wrong clocks believes them. After days without a majority, a jump
smaller than the possible drift of those days is believed too.

## Deleting history

**Choice.** Every second a node notes how far finals have been stored, against its own running time (`HistoryAges`). History goes
only once such a mark is `keep` old, and the wall clock agrees. That also mends a second bug: finals that were made after
a stall longer than `keep` used to be removed at once.

- **A tick counts for 2 s at most,** so neither a pause nor a leap of the monotonic clock is running time.
- **Marks are thinned by age,** so ten years fit in under 8 KB, and deleting is at most 3% late (`RetentionTest`).
- **The file is written every ten minutes,** and more often just after a start. A crash loses some running time, which only
  delays deleting. It is written even while `keep` is unset: else setting `keep` would not free a full disk until `keep` had passed.
- **Peers swap their marks.** Otherwise a node with a new disk would copy 90 days, and keep them for 90 more.

## Faults that last for days

Simulating a day costs as much as thousands of seeds. So `World.skip` moves the present, and every pending task with it, by up to ten
days. Nothing runs meanwhile, but all clocks go on and drift, and every fault that is on has then lasted that long. It
costs one pass over the pending tasks. It does not show what days of *running* do, such as a disk that slowly fills.

With the limit on jumps taken out, 5 of the first 200 seeds failed. With running time taken out, at least 7 did.
