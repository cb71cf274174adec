# Agreeing on the members without a vote

**Problem.** Every final waits for every lane, so all nodes must agree on which lanes exist. If one owner closes
a window without a new lane that another counts, their finals differ. In the first release the members were
fixed, and adding a node took a new cluster, because the layout was a function of the list of nodes: going from
400 nodes to 401 moved every key.

## Options

| option | for | against |
|---|---|---|
| Paxos among one node of each region | Works during a stall | A second protocol with its own disks to lose, and the first thing in the system that is in charge. Its decisions must still be tied to a time on every feed |
| A change is an event, ordered by the frontier | No new vote. The time at which it takes effect comes for free | No change is possible while finals are stalled |

We built only the second. The first would have needed all of the second's work on feeds as well, so there was
nothing to measure. Its one advantage is met in another way: whatever ends a stall (a change of a lane's holders,
`--gone`) is decided by that lane alone.

## How it works

1. A node saves a *proposal* in its own lane. Its time is the lane's frontier, so it obeys the same rule as an event.
2. Taps and relays pass proposals to every feed, whichever partitions it asked for.
3. When a feed's frontier has passed that time, the node has every earlier proposal. It judges them in order, against
   the layout so far (`ChangeLog`, `ChangeRules`). Every node comes to the same verdicts.
4. So a node that was away may take the verdicts from any peer. Gossip carries the number of accepted changes and the
   time up to which that is complete.

A node goes through four states, and each step is one change:

| step | proposed by | what it does |
|---|---|---|
| `Join` | an operator | The node gets a number, and its lane starts. Nothing waits for it, so a machine that never comes up harms nobody |
| `Activate` | a node, once that lane runs | The lane is counted from 3 s later, and the node gets its share of the copies |
| `Leave` | an operator | The lane is closed by a frontier of "never", and its copies get other holders and owners |
| `Retire` | a node, once the others are whole | Nobody listens to it any more. The change records where its lane ends |

**The rule that keeps finals right.** A feed names the lanes that it wants, so a relay that has not heard of a new lane
can't speak for it. An owner's frontier stops at the time from which a new lane is counted until a feed with that lane has
come as far. It also stops 3 s after the time up to which the node knows all changes. The 3 s are for speed only: they let the
new feed start while the old one still serves.

## Where we left the plan

- **Proposals name no version to build on.** Each is judged by what it says ("remove this active node, leaving enough"), so
  two operators who add different nodes both succeed. Two who together would remove too many get one acceptance and one reason.
- **A change does not wait for a window's edge.** Windows may be an hour long, and nothing about a lane needs an edge.
- **Partitions are fixed when the cluster is founded,** like Flink's key groups, and a change edits only the table of owners
  (`Rebalancer`). A new owner is then the same thing as a spare or an emptied one, and entries, archives and subscribers' positions
  never change their meaning. The price is that at most `replicas` times `partitions` nodes compute keys. The others still take
  events, hold lanes, relay and stand by. A fleet that expects to grow sets `partitions` higher at the start.

## Who is away

Lanes, owners, relays and `members list` all need to know who is away, so there is one failure detector (`FailureDetector`). Each gossip
message carries one byte for each node: how long ago that node last had an answer from a peer. This is the only part of gossip
that grows with the cluster, by 4 KB/s a node at 400 nodes (400 bytes in 10 messages a second). A node that hears from no
majority of regions blames nobody, or it would start to compute every partition. One that comes back is used again after 1.25 s, and
that doubles with each absence, up to 40 s.
