# One recovery state

## The problem

No class said what a node may do. `ClusterIdentity`, `FolderGuard`, `LossAgreement`, `UnknownLoss`, `ColdTakeover` and `FencedLanes` each knew a part, and `Node`'s constructor joined them with setters.
Each gate was open until its setter had run, `NodeHealth` worked the same state out again for status, and no test could list the combinations.

## Options

| Option | Outcome |
|---|---|
| One state at a time, with transitions, as Kafka's `QuorumState` | Dropped on paper. The facts are independent: a frozen node answers reads only if its identity is confirmed, and writes to the store only if it has a current lane. One state would have needed their product, or a change of behaviour |
| **All states that hold, each naming what it allows. The permits are their intersection** | Chosen. A new action is refused by every state until that names it |
| Each source pushes its changes | Dropped on paper. Six sources change in many places, one fact depends on the time, and one missed call leaves a gate open |
| **Each question gathers the facts, and the table runs only if they differ** | Chosen. It costs four small records and a comparison for each question. That was not measured |

Two permits were planned and left out. Beginning a lane is a question to the other members, and no state, so it is an argument of `FencedLanes`. No state forbade deleting history, so such a permit would have had no law.

## How it was checked

The commit "Compare one table of recovery states with the old gates" stops a node if the two differ, at any message, batch or answer. The reasons' words were compared too.

| `simulate --seeds 1..150` | Differences | Failed seeds |
|---|---|---|
| plain | 0 | 0 |
| `--disasters` | 0 | 0 |
| `--cold` | 0 | 1. Seed 86 waits too long for a look-up, and does so on 0.3.0 too |

With the gates switched over, the plain seeds gave the same hash of their traces as before.

Two things are stricter than the old gates, which the comparison allowed for. A node without a cluster now refuses holds and proposals for that reason, and not because its lane does not lead.
And one that is not confirmed is refused writes to the store, where it had only not yet begun to use it.

`RecoveryTableTest` builds every combination of facts by reflection, so a new fact is combined without a change to the test. Writing the rows out showed that a node which knows that it was given up may still write to the store and serve its history. Both were kept, since this step was to change nothing.

## The folder

`Journal`, `JournalAppender`, `SegmentWriter`, `TailCheck` and `FencedLanes` imported the seal, the marks and the guard. Now `OpenFolder` reads the journal, judges the folder, and opens the journal with that verdict, through `JournalWatch`.
Forty seeds with `--disasters` gave the same traces before and after, in a build that drew one random number in its old place.

The folder can't be judged before the history's catalogs are loaded, since a damaged record is mended from a chunk, and that decides whether the journal counts as damaged.
The price of the move is that `SyncedMark`, `HeldFile` and `JournalReplay` are public.
