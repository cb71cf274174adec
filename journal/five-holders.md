# Five holders that are as quick as three

**Problem.** Every final waits for every lane, so two of three holders that die together stop everything. `replicas=5` cured that, but had three faults.

- A follower could commit early only if it and the leader were a majority. Of five they are not, so every feed waited for the leader's round trip to its second follower.
- A start waited for all holders. After a power cut, one machine that stayed down stopped all finals until an operator acted.
- A lane's messages doubled.

All times below are simulated, with the distances of `regions.json`, unless they say otherwise.

## Who may commit

The least time from an append to a commit in a hub is the way there and one sync. That needs three syncs along that way: two at home, and the hub's own.

| Option | Time | Verdict |
|---|---|---|
| The leader counts, and tells the followers | a round trip more | what five holders did |
| The leader tells each follower "this is committed once you have it" | 1 ms more than the least, with two at home | It saves three messages a step. But with five regions the third sync goes back to the leader and out again, and the notice must still name the incarnations that it rests on. Not built |
| **Each follower counts notices** | the least, in both placements | chosen. It is Paxos's learner, and the old early commit is its case for three |

A notice is an ordinary report, so sessions already tie it to an incarnation, and it already had the term and the configuration's version. An append gained that version.

**The leader must be in a follower's quorum.** That was not in the first design. A leader sends entries at once, but its configuration only when that is synced. So two followers can have an entry that was
appended under a joint configuration, and still believe the old one. If they commit it between them, the next holders may elect without it. The leader's notice comes after its own sync, and so after the configuration.
SPIN needs five nodes to show this: in a swap of one holder, all majorities meet anyway.

**Who is told.** All to all would be 12 notices among followers for each entry. Feeds move only at steps, so only those entries get notices. A follower needs just one from another follower, and gets it from the one on the quickest way.
Which followers feed was first taken from the layout. That was wrong with hubs and during failures, so a follower now says so in its reports.

## Messages

12 nodes, 100 entries a second in each lane, `simulate --calm`, with one feeder to a lane.

| | Lane messages for each node and second |
|---|---|
| three holders | 638 |
| five, with notices | 1,260 |
| five, and the two far followers get a batch at each step | 773 |

Receipts need only the nearest two followers, and the far two are read only at steps. A batch waits for the leader's sync, so that it is the notice too, unless finals wait for it. Totals were 376.0 ms without batches and 376.2 with.
If a near follower is late, the next one is sent each entry from the next tick on. Three holders get no batches, since there each follower makes up for a late other.

With a feeder in each of three hubs, at 24 nodes and `--clocks everyday`, two seeds:

| | Totals, ms | Pairs | Provisional, p50 | Lane messages |
|---|---|---|---|---|
| three holders, owners anywhere | 225 | 295 | 136 | 641 |
| five, two at home, read from the leader | 279 | 344 | 164 | 780 |
| five, two at home, read in each hub | 207 | 278 | 116 | 1,086 |
| five in five regions, read in each hub | 226 | 297 | 147 | 1,026 |

These grids have 50 steps a second. Notices and batches go by steps, so a wide grid has a third as many.

## Starting with four

An entry is on three of five. If one of those is missing and one has an old disk, the third is among any four that are heard. An empty disk or a copy is a known old one, so it is not one of the four.
The same sum gives three of three, so one rule serves both (`LaneConfiguration.hasWitnesses`). While three holders become five, the three must all be heard.

- **A fifth that runs is given 1.5 s.** Hearing all five outlives two unnoticed old disks, and going on at the fourth answer would have given that up for nothing.
- **Torn writes waited for all, too.** A holder whose last write is torn keeps that entry in its floor until all others say that they lack it, and passes the floor on. So a power cut could still have stalled a lane.
  The first test did not show it: a simulated crash tears nothing unless it comes in the midst of a write. A planted bug that no test caught gave that away.
- **A witness that was blank** when it first reported has its later end counted. Otherwise it would count among the four with a log that no floor covers.
- **SPIN's first counterexample was the check's own fault.** It asks whether a log *could* be elected, and took a replaced process's vote together with that of a node which knew the replacement. A real vote carries that knowledge.
  With three holders, all of which hear of a start, the case can't arise.

On twelve real processes under load, all were killed and eleven started again. Finals were current after 29 s with no operator, and no key was wrong. That machine was overloaded, so the time says little.

## Takeovers

The slowest window's totals in ms, at 12 nodes with `--clocks everyday --for 3`, for a victim in each of four or six regions. Calm windows take 206 to 298.

| `--fault` | `survive` | |
|---|---|---|
| `PAUSE` | two-nodes | 503, 462, 377, 233, 221, 250 |
| `REGION_CUT` | two-nodes | 693, 543, 401, 519 |
| `TWO_SLOW`, both at home, `--for 4` | two-nodes | 697, 575, 683, 788 |
| `TWO_PAUSED`, both at home | two-nodes | 698, 576, 279, 575, 623, 250 |
| `REGION_AND_NODE` | two-regions | 271, 290, 412, 516, 271, 260 |
| `TWO_REGIONS` | two-regions | 482, 594, 669, 755, 411, 565 |

Pairs took up to 921 ms at 24 nodes, while relays still read from the leader. A pause just after the early steps meets the full 400 ms of silence.

An election among three far holders takes four ways between them: the reports, the votes, the first entry and its notices. So the timeouts stayed as they were.

**Two that die 50 ms apart were the slow case.** The second reports that it has no leader, has the best log, and dies. Its reset was ignored, since it did not yet own a term, and so it was chosen and waited for: 1,205 ms
from its death to a leader. A reset now counts against any voter until it is heard again: 260 ms. If it hangs instead, it is given up after 400 ms of silence, and not after a whole election: 777 ms in place of 936.

**A wrong guess.** We expected split choices among four followers, and chosen holders whose logs were overtaken by a slow leader's late entries. So an owner that could not win passed the lead on (commit 9425771a).
But 72 takeovers took one round each, and in 24 from two slow holders the rule changed no time. The nearest follower gets entries first, so it stays the best. The rule was removed.

## Not done

Two holders at home and two in each hub, with a commit by both at home and both of one hub, would outlive a region and a node at the speed of two at home. It has no model, and was not built.
All five holders keep a lane's history, though three in three regions would do.
