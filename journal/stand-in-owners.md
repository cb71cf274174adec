# Stand-ins for owners, and archives with gaps

**Problem.** A key had three fixed owners, and its finals stopped with the third. An emptied owner computed all kept
history before it answered, and damage far back took an owner away until it had computed everything since.

**Who computes needs no agreement,** because every node gets the same results from the lanes. A node starts on a
partition when `Layout.owners(partition, available)` names it. It stops 3 s after all the nodes named there have told it that they
have caught up, and deletes its archive when the three owners say that they are whole. Those messages are hints. A wrong one
wastes work or costs a recomputation, and in calm none is sent.

## Where a new owner starts

| start from | verdict |
|---|---|
| the clock | In a stall, the windows between the frontier and the clock would be computed by nobody |
| the cluster's frontier | Right in a stall, but owners that lag or are dead have not computed up to it |
| what some owner has synced, less 5 s for readers and the neighbouring windows | Chosen. Gossip already carries it, for `keep` |

Only the last was built. It keeps the meaning of that figure: a stand-in may report everything before its start as stored, since
someone had stored it. The price is up to 10 s more of the lanes, and a column's slowest partition sets the start for all of it.
After a restart of all nodes without any of a partition's owners, the figure is unknown, and the stand-in reads from the beginning.

A starting node does not wait to hear the figure. It goes on from its archive, and skips ahead once it finds itself far behind. The same
rule serves a node that was paused. The two horizons before the first whole window are stored like any others, since ids spill to disk and a restart
needs them. Their seals say that they are not exact, so they are never served or copied, even if the list of gaps is lost.

## Filling a gap

The copier in this section, and the storing of inexact windows above, have been superseded by [segments](segments.md).

| option | verdict |
|---|---|
| Copy whole files and rename them | Simple, but the file in which the stand-in started can be replaced only when it is closed and two horizons old: two minutes, or days with long windows |
| A second archive for copies | Every read would look in two places |
| Append copied windows to the same files | Chosen. A seal already says which windows it covers, so an index needs no order, and the later of two seals counts |

With that, old damage is one more gap. If no node has a window, an ordinary shard computes it into a scratch archive, and it is copied
from there as from a peer. So there is one way into a gap, and the code that counts is not written twice.

Copying had one trap, found by reasoning and not by a test. An owner forgets the id of a copy that lies between two others,
because those two drop whatever it would. Two owners may forget different ones, so a mix of their pages could forget both.
Copied pages therefore lose those marks.

Copies were first asked for only over direct links. An owner whose links to both other owners were broken waited 5 s for each, computed one range
again from the lanes, and then waited 10 s more before the next range. In three simulated runs it was not whole after 30 s. Now a request that is
unanswered after 2 s is repeated through another node, the answer returns by the same way, and the way that answered is kept. Trying the detour
only after the 5 s were over would have doubled the wait for a source that is dead. The price is that a source that is merely slow may read an excerpt twice.

A stand-in copies nothing before `copy_delay`, and nothing for a whole region. That would leave a subscriber that is behind stuck
when all three owners are away. So in that case a stand-in fetches or computes what a reader was refused, and goes on for 30 s after the last refusal.

## A catch-up must not hurt

The replays and their pacing in this section have been superseded by [snapshots](snapshots.md).

A partition that a node takes on gets feeds of its own, which are merged with the others only when it is the node's to keep and has caught up.
It does not ask for back-pressure while another owner gives the finals, and it takes turns with the shards on its thread every 256 KB.

The first version ("Let stand-ins and new owners compute a partition, and fill the gaps in their archives") read the lanes as fast as it could.
In `attrition.json` on 24 nodes at 50,000 events/s, all answers were right. But nodes refused events as `overloaded` from 0.8 s after four stand-ins
started at once, and again when twelve nodes came back, and the slowest window took 4.5 s. Other work had the machine at a load of 36 to 134 on 32 cores then, so that run does not show that the
catch-up was the cause. It is a likely one, since every holder of every lane works for each catch-up, on the loop that takes events.
So a replay was held to ten times real time while another owner has caught up. That proved [too fast for busy lanes](catching-up-under-load.md).

All of these runs had 50,000 events/s and `--wan`, on the same crowded machine, and every answer was right. One run each:

| run | machine's load | slowest window | refused as `overloaded` |
|---|---|---|---|
| `attrition.json`, 24 nodes, paced | 60 to 145 | 13.0 s, after twelve processes started at once. Until then the progress lines showed no stall | 229,280 |
| Two regions of 18 nodes die and return together, paced | 74 to 105 | 1,139 ms | 6,235 |
| The same, with the returning owners' replay put off by 25 s | 66 to 93 | 1,138 ms | 0 |

In the first, lanes kept losing their leaders during the stall; its cause was not found, and it needs a quiet machine. The last two suggest that
the replay still costs a few refusals when processors are short. A pace that follows the cluster's health was not built.

In simulated time, with default settings, light load and lanes read 1 KB at a time:

| | |
|---|---|
| An emptied node of three is ready, with 2 minutes of history | 8.1 s |
| The same with 20 minutes | 8.2 s |
| An owner of six nodes is down for 8 s and up for 8 s, ten times | stand-ins started 4 times, and nothing was copied |

On nine real processes with `horizon = 3s`, on a busy machine, a key's three owners were killed 12 s apart. A new window was final 0.7 s
after it was asked for, and one from before the first kill 3.1 s after, computed again from the lanes. The audit passed then, and again once
the owners were back and the stand-ins had deleted their archives.

## Readers

A client can't know who is away. We first meant to have it work out stand-ins from its own suspects, by the same function. But with a
region dead it would guess one dead neighbour after another. So it asks any node (`Query.Locate`) when an owner fails or is late, and every
refusal names the nodes to try. "I don't have that window" is an answer of its own, and does not make the node a suspect.

In `StandInOwnersTest`, in simulated time, a partition's three owners die 5 s apart with `away_after = 2s`. The slowest window reached the subscriber
after 2,029 ms at first, and after 946 ms once the search for stand-ins began as soon as an answer was late.
