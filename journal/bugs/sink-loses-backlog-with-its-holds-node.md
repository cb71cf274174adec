# The Kafka sink lost its backlog with the node that had its holds

**How it showed.** After kill -9 of all nodes, [62,765 good stamped records became dead letters](../kafka-under-faults.md), with `frontier-passed`.
The death of the one node that had the holds did the same to a backlog, and to the records in flight.

**Found by.** A run of [the Kafka sink under faults](../kafka-under-faults.md), on real processes.

**Cause.** A hold was only in one node's memory, and counted only while that node led its own lane. Whoever led the lane next moved its frontier to the present.

**Fix.** Three parts, and each is needed.

- A node's holds count in every lane that it leads. After a failure or a restart, the home is often not the first to lead its lane.
- The sink places its holds on all holders of its node's lane (`SpareHolds`). If a record is refused as too late and a spare still reaches it, the task goes there.
  For half a horizon it does not go to a node that never had the holds.
- A node saves its holds within about 200 ms of a change (`SavedHolds`), and takes them back at a start, for a horizon from when it first leads a lane.
  One that was set only once gets 10 s: with a whole horizon, a simulated run did not recover in time, since a lift is lost while its node is down.
  It drops those that its lane has left behind meanwhile, so they don't stall finals a second time.

A hold only keeps a frontier from rising, so none of this can move one back.

**Tests.** `HoldsThroughRestartsTest`, and `aBacklogOutlivesTheNodeThatItWasBeingSentTo`, `aBacklogOutlivesANodeThatHasLostItsHoldsUnnoticed` and `whatIsStampedWhileAllNodesAreDownCounts`.
The half horizon has no test. With a real broker and worker, two tasks and 450 stamped records a second, three nodes were killed in turn, then all at once, and then all were stopped and started.
All 36,228 records counted on three nodes, and all 37,907 on six. Finals were 3 to 4 s behind after each step, with `tidemark.hold.ms=2000`.

**Cost.** A new file, `holds/placed`, which a node writes up to five times a second while holds move. The sink makes three times the calls for its holds, and more once it has changed nodes in a large cluster.
Finals wait for the furthest spare's hold, which moves later by the way there. They also wait while a task changes nodes. A task that can't reach a running spare delays them by up to a horizon, and so does a hold that nobody lifted before all nodes stopped.
The limit of 1,024 holds of a token on a node now bounds all the partitions of a connector, and not those of a task.

**What it does not cover.** A hold [was confirmed before it was saved](hold-is-confirmed-before-it-is-saved.md). A stand-in that leads a lane has no spare,
and keeps it back only [while the home is heard](pause-loses-hold.md), so the sink then depends on the other spares' lanes.
