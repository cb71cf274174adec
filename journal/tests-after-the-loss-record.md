# Are the tests as strict as at 926ea8bf?

[The record of a loss](one-record-for-a-loss.md), [`incomplete`](incomplete.md), [copied folders](copied-folders.md) and [`found`](founding.md) replaced rules that many tests stated, and their authors rewrote those tests.
A second reading went by the diff, and by a list of every test name that had vanished. The authors' own lists had missed several of the rows below.
It covered `check/`, the simulator's checks, the plants, the model's searches and the stories of lost disks. Of the Kafka tests that were split up, only the assertions were compared, and mechanical changes were not read.

## Weaker, and mended

| What had been lost | Now |
|---|---|
| Three expected failures were rewritten for restores that a node notices. Block snapshots without `mark_dir` had no test, and had left the README | All three stories still give the wrong final, and are [expected failures again](bugs/reverted-snapshots-give-wrong-finals.md) |
| Clause 110 no longer looked at an event after the loss was accepted, unless a surviving owner had it | One that any log has must be kept too. For any other, the window must be `incomplete`, or final with it |
| The simulator compared no digests at all in a seed that accepts a loss, not even earlier ones | It leaves out only the windows that may be incomplete |
| A copy with tiny replies got its first 3 s beyond the limit even if it had stopped | It must earn those too. `SlowCopyTest` requires a stopped copy to fail at 30 s |
| `LostDisksTest` took either `final` or `incomplete` for a new event | It requires the one that status names |
| Three stories went with the forced change: a second command while new disks catch up, a disk that missed the first loss and has the longest log, and entries that only a learner has | They are in `GoneDisksTest`, and passed at once |
| The simulator and promise 99 still let a former holder keep its files after an accepted loss, though the limit that excused this is gone | Neither has that excuse |

## Changed, and left so

| Change | Why it stands |
|---|---|
| Promise 2 allows exact duplicates from 5 s before a failure until the command has ended | The salvage makes them. A copy that differs in any field or in its stamp still needs a receipt, and an equal one changes no result |
| Clause 110 requires a failed audit and a named time only for events that no log has | Restored folders now stall the lane even where a stand-in has everything. Then nothing is lost |
| After a disaster, the simulator knows an entry by term and number, and no longer checks its sync and frontier | Numbers are used again, and salvaged events lie behind old frontiers. Receipts are still checked against disks, and finals against each other and the oracle. It was weaker in the older seeds that accept a loss, and [both checks are back](suspects/losses.md) |
| After a disaster, a joining node's lane may use a term and number twice | It has no events, and no final waits for it. The excuse ends when the node is active |
| A copy with tiny replies may overrun 30 s while it gets further | [The old limit asked the impossible](bugs/logs-not-whole-after-faults.md). A copier that is needlessly slow only with tiny replies would pass |
| Two given-up disks that are both put back need a second record. The lane used to go on | They replace two of the new holders, which is a second loss |
| Three plants and the searches of the forced change are gone | So is their code. `loss.pml` takes out eleven rules in their place. `HEARING_SOME` now rests on one story and its plant |
| A plant's search tries remembered seeds first, and two finals that differ count as a wrong answer | It has the same 10,000 seeds, and the one that finds the plant must still pass without it |
| `wiped-node-votes`, `denial-during-repeat-check` and `forced-without-accepted-loss` are found by stories, and no longer by seeds | Each bug still fails a test, and now in every run. **But nothing shows any more that random seeds can find them** |
| `KeepLagTest` allows the margin that it used to call a bug | [The promise was corrected](bugs/keep-late-by-two-horizons.md), and not the code. The test bounds it on both sides |
| The check greets with version 2 of the binary protocol | Nodes refuse version 1, so clause 119 passed with no ask read. It now requires a welcome, and no limit changed |
| `ConnectorsTest` produces only once the sink runs | Under the new default, earlier records are dead letters, as the guide says |
