# The replication library

**Problem.** A lane needs a replicated log that survives a lost disk, runs in a seeded simulation, and
is light enough for hundreds of nodes on one machine.

## Options

These figures are from the starting design notes. They are not our own, and MicroRaft ran there
without sockets.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.0 |
|---|---|---|---|
| threads, GB and cores for 100 nodes | 131, 0.4, 1.4 | 3,000, 2.1, 5-6 | 2,600, 2.2, 8.4 |
| CPU microseconds per 1 KB entry, at 200/s | 400-800 | 2,000-3,500 | 2,500-3,300 |
| time, randomness and threads | injected | hard-wired | hard-wired |

**Choice: MicroRaft, pinned.** Only it can be simulated. We did not measure the other two again.

## What is left of it

It decides elections, what a follower keeps, and what is committed. We replaced its sender
(`Pipeline`), its flushes (`Outbox`, `Leadership`), its leadership transfer and two of its timers
(`Library`), and added the rule for an old or empty disk (`Peers`).

The plan was to patch the library's sender. But three of its traps (one request in flight, one step
back per round trip, snapshots that skip entries) all go away if the leader streams from our own
store instead. So the library's sender is left in its back-off for good.

## Which workarounds are needed

We took each out in turn, and ran `RaftLanesTest`'s stories and 200 seeds of its random faults with
three holders. With everything in, 500 seeds each with 1, 2, 3 and 5 holders pass.

| taken out | failing seeds of 200 | failing story |
|---|---|---|
| the floor on votes after a start | 107 (the first: holders committed different entries) | the wiped voter |
| forgetting a restarted follower's acknowledgements | 118 (the first: it never caught up) | both wiped followers |
| acknowledging only after the sync | 8 (the first: holders committed different entries) | none |
| adopting a higher term from a pre-vote's answer | 1 (a lane never came back home) | none |
| a phantom member in groups of even size | 0 | two of four holders confirmed an entry |
| a sign of life from a follower whose sync is slow | 0 | slow disks deposed the leader |
| standing for election in turn | 0 | the takeover took over 1.5 s |
| treating the peers' highest term as voted in | 0 | none |
| going back to pre-votes after a lost election | 0 | none |
| cutting committed entries off the front of a request | 0 | none |

The last three rest on argument alone. The first of them guards against a forgotten vote; the other
two only save time.

Two traps were not in the notes. With four members the library commits on two, which is not the
majority that the contract promises. And it counts a pre-vote granted for an earlier term, so a
voter deposed the leader that it had just elected.

## What we saw

Simulated time, 200 seeds, with the two other holders 76 and 80 ms from the home and 144 ms apart:

| | p50 | p99 |
|---|---|---|
| from the home's crash to the next confirmed entry, counting stale pre-votes | 968 ms | 1,597 ms |
| the same, as it is now | 968 ms | 969 ms |
| longest gap between confirmed entries while the lane goes back home | 124 ms | 127 ms |

About half of a takeover is waiting for silence. The rest is three round trips between the two
survivors: pre-vote, vote, first entry.

## Limits

A starting node waits for **every** other holder of a lane, even with five. Hearing from three of
four looks enough, but the silent one may be a leader that still counts this node's forgotten
acknowledgement. One disk per lane may be old or empty at a time.
