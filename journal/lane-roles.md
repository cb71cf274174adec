# A lane's roles as types

`FencedLane` had 862 lines, and 14 mutable fields beside its role. Most of them meant something in only one role, and each method had to ask which role it was in.

| State | Was | Is in |
|---|---|---|
| The term in which it must not lead, and the deadlines for a leader | two fields and a record | `LaneFollower`, which ends with the role |
| Stepping down, handing over and choosing holders | methods of `FencedLane` | `LaneLeader` |
| The last report, four hints, and the silence during a hand-over | seven fields | `HolderReporter` |
| No report yet; no successor; no leader heard | `null`; -1; -1 | `HolderReport.NONE`; `Optional`; `Optional` |

`FencedLane` keeps what holds in every role: it takes messages, merges memberships and moves to higher terms. As in etcd's raft, a role's step
calls back to change the role. We first meant each step to return the next role, which would have needed no reference back to the lane. But a leader that steps
down fails its waiting appends, and their callbacks must already see a follower.

## How we know that nothing changed

The simulation is deterministic, and prints a hash of all that happened. Over 200 seeds with faults, it was the same before and after each commit.
Two differences are intended, and no seed meets them:

- A follower whose incarnation is fenced forgets its deadline for a takeover. It gets a later one when it is admitted again.
- A leader ignores entries that claim to be of its own term. No other node can lead in that term, so only a malformed message has them.

The split itself added 136 lines, in constructors, imports and comments. Removing nulls, constants, three interfaces with one implementation and some methods that only passed
calls on took away slightly more.
