# Replication: the library, or a log for one writer

**Problem.** MicroRaft needed so many workarounds ([replication-library.md](replication-library.md))
that a log built for our case might be less code. Every final waits for a takeover, too. We built
both behind `Lane`, on the same journal.

## Measured

Simulated time, one harness for both: six nodes in six regions, an entry every 20 ms, 600 seeds, each
node the victim in turn. A gap is the longest time between two confirmed entries of the lane.

| ms, p50 / p99 | on MicroRaft | fenced |
|---|---|---|
| acknowledgement | 75 / 78 | 75 / 78 |
| gap when the home is killed | 869 / 1,039 | 728 / 821 |
| gap when it is paused | 867 / 1,040 | 729 / 824 |
| gap when it is cut off | 833 / 1,002 | 734 / 950 |
| gap while the lane goes back home | 132 / 151 | 127 / 149 |
| from the fault's end until all is at rest | 1,224 / 1,564 | 616 / 824 |
| cold start | 443 / 459 | 424 / 425 |
| lines of our code, without comments and imports | 1,085, and the library | 1,030 |

**Choice: fenced.** It takes over in two round trips instead of three, and is no more code than the
adapter alone, though it also has the salvage. We had guessed that it would acknowledge sooner and be
half the size. Neither is so: both wait one round trip, and most lines in both are about restarts and
timing.

On real processes, `failures.json --nodes 6 --rate 20000 --wan` had every answer right and a slowest
window of 1,130 ms (one run, on a busy machine).

At 6 nodes and 2 million events a second both took the same CPU, about 4.1 s per million
([where-the-cpu-goes.md](where-the-cpu-goes.md)). The adapter is in the baseline, 4d41e30, and
e4a5caf removes it.

## How it works

This is the protocol as it was first built. [docs/internals/lane-protocol.md](../docs/internals/lane-protocol.md) has the present one.

There are two messages. The leader streams `AppendEntries` messages. Everything else is a `HolderReport` of the sender's
state, repeated every 150 ms, so no request is ever retried and any message may be lost.

- **Each term belongs to one holder** (term mod holders), so votes can't be split.
- **Fence.** After 400 ms of silence a holder reports that it is adrift. That changes nothing, so a
  node that is cut off disturbs nobody. Whoever sees a majority adrift picks the best log, and moves
  to that holder's next term, on disk. All pick alike, so nobody has to ask for votes.
- **Seal.** The term's owner leads once a majority has fenced and its log covers theirs. Its first
  entry commits those that it inherited.
- **Going home.** A stand-in that has seen the home keep up for 500 ms fences itself at the home's
  next term.
- **Stepping down.** A leader stops if it hears no majority for 600 ms, lags that much while the
  others don't, or commits nothing for 3 s.
- **Time** counts only while a node's own timers run, and limits double when elections are frequent.
- **Every start is distrusted** (`VoterRecovery`, `LanePeer`): a holder hears from all the others first, and
  backs no log below their best until it has caught up. [broken-links.md](broken-links.md) adds a way round
  a broken link, and a way to do without a holder that is long gone.
- **Two disks of three.** A copy is *blank* until it has once held the whole lane. If a majority is
  blank and anyone has entries, the blank ones stay out until `tidemark salvage` has marked a
  survivor. The frontier then resumes beyond the time of that command.

## How we know

`RandomLaneFaults` mixes crashes, pauses, one-way links, slow links and disks, lost and reordered messages,
and wiped, rolled-back and corrupted disks. No confirmed entry was lost and no lane stalled in 3,000
seeds with three holders, nor in 300, 1,000, 500, 500 and 60 with one, two, four, five and nine.

| rule taken out | failing seeds of 200 |
|---|---|
| the floor | 84 |
| the owner's check of its voters' logs | 26 |
| hearing from all the others | 15 |
| forgetting what a holder said before it restarted | 14 |
| acknowledging only what is synced | 6 |
| committing inherited entries only under a new one | 0 |
| not leading again in the term found at a start | 0 |

The last two rested on argument alone, until [the model](changing-holders.md#the-model) found a loss without either.

## Limits

- Without a pledge, a starting holder waits for every other, even with five. We tried three of four, which meets every
  majority, and a story in `FencedLanesTest` lost confirmed entries: the silent fourth was the leader,
  and still counted the acknowledgement of the disk that had been wiped. So five holders ride out two
  that are away, but none that starts meanwhile takes part until both are back.
- So a node counts as away until it has *heard* the others, not until its process starts. In `bench`, a
  pause 3 s after a restart stalled finals for all its 6 s: on a crowded machine the new JVM took 3.5 s
  to open its logs. Admission itself is quick: in the simulation, half a second after a start, with an
  empty disk too, the holder stands in for either of the others. Wait for `ready` between restarts.
- Two lost disks are noticed only if both come back *empty* and the third has entries. Two that are
  rolled back together look like a lane that never got further.
- A salvage reuses entry numbers, which running relays remember. So all nodes must be stopped for it,
  and the command can check that only for the folders that it is given.
- One full disk makes the homes of all its lanes refuse events, since theirs would use up its reserve.
