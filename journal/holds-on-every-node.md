# Where the Kafka sink keeps its holds

## The problem

The sink kept its holds on the three holders of one lane. Four bugs came from that, all on six nodes, and none on three, where those are all nodes:

| What happened | Records that counted |
|---|---|
| [All nodes stopped in turn](bugs/stopping-all-nodes-in-turn-drops-the-sinks-holds.md) | 118 of 388 |
| [A rolling restart under a paused sink](bugs/rolling-restart-drops-the-holds-of-a-paused-sink.md) | 95 of 627 |
| [The three were removed](bugs/removing-nodes-drops-the-holds-of-a-running-sink.md) | 855 of 865 |
| [A node missed a task's start](bugs/hold-left-on-a-paused-node-stops-finals.md) | All, but finals stopped |

A lane's holders change within seconds of a failure, and the holds did not follow. An event can be saved only in a lane that is still behind it, so a hold that is placed afterwards comes too late.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Only keep a restored hold while a lane is behind it | It mends the rolling restart, and was done as well. But once all three have stopped, stand-ins move the lane on |
| A node that stops or leaves hands its holds on | The task must find and move holds that it never placed, and a crash hands nothing on. A leaving node would have to take events until its holds had drained |
| Nodes copy holds to each other by name | Names are a node's own today, so it needs a new kind of hold, with an order among its moves |
| Every node, up to some number of holds | Tasks would choose different nodes, and the shared hold of a task that ends would be left on some |
| **Every node** | Chosen. Any leader has the holds, any node that stays can take the backlog, and there is no node left to forget |

Finals wait for the lowest lane, so holding all lanes delays them no more than holding one.

The first guess was that this alone covers removals. It does not if all nodes are replaced during one backlog, since a new node's lane begins when it joins. So a removal also waits until the holds have passed its own time.

## Cost

These follow from the code, and were not measured.

- A task makes one call for each partition and node, ten times a second. Beyond 4,096 in a round the nodes take turns, and finals wait for the last: a second for each 40,000.
- Every node writes `holds/placed` up to five times a second.
- When any node falls silent with its connections open, its lane stays back for 5 s. Before, that was so for three nodes.
- A running node that a task reached once and can no longer reach delayed finals by up to a horizon, until [moves were passed on](bugs/unreachable-node-keeps-the-sinks-holds.md).
- The limit of 1,024 holds for one token now bounds the partitions of all connectors that share it.
