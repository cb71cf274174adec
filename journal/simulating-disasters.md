# Simulating disasters

**Problem.** At 926ea8bf no seed ever lost a committed entry. The faults spared a disk that had the last copy, because every check compared answers with one history for each lane.
So tens of thousands of seeds said nothing about an accepted loss, a restore of all nodes, or empty volumes. The wrong finals in those cases were found one at a time, by written stories.

**Choice.** Every eighth seed, or every seed with `--disasters`, founds its cluster and then has up to three disasters (`fault.Disasters`). Each takes at least most voters of one lane, and at most all nodes.
A disk is emptied, restored from a backup, reverted beside its `mark_dir`, damaged, only moved, dead, or given up and later started with all that it had. Beforehand some survivors miss entries or feeds, and those messages arrive seconds later.
A node may be joining or leaving. Producers resend for two horizons. The operator adopts, restores and accepts. The command may die or run twice, nodes fail while it runs, and the next disaster may come before it has ended.

## How answers are judged

| Rule | Where |
|---|---|
| Two answers that are called final never differ, and no event is in two final windows | `FinalsLedger`, which sees only answers |
| A final is what it would have been had nothing been lost | `AnswerChecker`, against every copy that was ever committed |
| No window is incomplete without an accepted loss, before what the survivors prove whole, or much over two horizons after the loss | `LossChecker` |
| An incomplete window has every event that a survivor showed before the word, and all that were saved after it | `LossChecker` |
| No entry's term and number are used twice | `RewrittenHistory` |
| Finals flow within 30 s of the word, once the other faults have ended | `GoneCommand` |

The second rule is the useful one. A window that a lost event could affect must never be final again, so one oracle over all copies serves before and after any number of losses.
The other way was to cut each lane's history where the record says. That was not built: the check would then believe the code that it checks, and could not run on the old engine.
For the same reason, what survived is learnt by asking every node for its logs and answers just before the word (`Inventory`).

## On the old engine

At 3deaa83b the engine still handled losses as 926ea8bf did. `./tidemark simulate --disasters --seeds 1..100` failed in 62 seeds. They were sorted by the first rule that broke, and not each traced.

| First broken rule | Seeds | Among them |
|---|---|---|
| A final is not what the saved events give | 23 | 3, 4, 5 |
| One event is in two finals | 18 | 9, 13, 15 |
| Two finals differ | 13 | 1, 19, 20 |
| No recovery | 6 | 10, 53, 68 |
| A node halts | 2 | 38, 40 |

## On the new engine

Seeds found eight bugs in [the record](one-record-for-a-loss.md), none of them a wrong final: [a halt](bugs/healthy-node-halts-after-a-loss.md), [a node that stayed away](bugs/cut-off-node-never-gossips-again.md), stalls of [a feed](bugs/feed-stuck-at-two-lost-entries.md), [a lane](bugs/learner-hides-a-stranded-lane.md), [another](bugs/damage-takes-a-lane-behind-its-record.md) and [a join](bugs/restored-joiner-stays-joining.md),
and surviving events that were left out in [one way](bugs/salvage-skips-owner-without-frontier.md) and [another](bugs/owner-begins-before-the-salvage.md). A story found [a wrong final](bugs/slow-clocks-end-a-loss-too-early.md).
[One stall](bugs/one-loss-takes-two-runs.md) was traced later. The stories are `FinalsAfterLossTest` and `InterruptedLossTest`.

## Wrong guesses

Most first failures on the new engine were the checks' own.

- **"The set of saved events only shrinks."** A salvage also takes a deposed leader's entries, which were never committed. Their windows had rightly been final without them, and are incomplete afterwards.
  So finals are judged without the copies that have no receipt and first appear behind their lane's frontier.
- **"Whatever a node shows before the word must be kept."** A record that an earlier run has saved must be adopted, even if better backups have turned up since.
- **"With `mark_dir`, every reverted disk is noticed."** The mark is synced only with events. After a power cut, a snapshot that lacks only empty entries passes, and the lane is caught by the check for rollbacks.
  That check knows only the term in which the lane went back, so all windows since that term began become incomplete. Two of about 1,000 seeds showed it.
- **"The simulated network needs no greetings."** Emptied founders never learnt of a node that had joined, and recorded a loss without it. Real connections begin by passing on the members, and simulated nodes now do that too.

## What a seed costs

2,000 seeds of the default draw took 1.7 CPU seconds each, in one JVM with eight threads on a busy machine. The profile is flat. The largest checks are those for synced bytes, with about 8% together, so none was made cheaper.
In a run of 200 seeds, the JIT compiler's threads ran for 247 s, beside 523 CPU seconds in all. So a sweep should be one process, and the launcher gives it the parallel collector and less inlining.

| CPU seconds on JDK 25, with the engine of 926ea8bf | 200 seeds, once | 120 seeds, twice in turn |
|---|---|---|
| The JVM's defaults | 531 | 331, 412 |
| The parallel collector | 461 | |
| That, and only the first compiler | 618 | |
| That, and less inlining | 355, with compact headers too | 290, 275 |

Other work shared the machine, so these figures are rough.

## What it does not show

- Machines that were given up and go on running, and block snapshots without `mark_dir`. Nothing is promised of the first, and only stories have the second.
- Wrong clocks during a disaster, but for one story.
- A change of members that only lost nodes had accepted, or a restore of all nodes to other members.
- Whether a salvage's entries are synced and keep their lane's frontier. All that is committed after them is checked.
- Events that only a relay's backlog has. They are [kept if an owner can be fed](suspects/losses.md), and no rule asks for that.
