# Changing the placement of a running cluster

**Problem.** `survive`, `owner_regions`, the zones and the table of regions were part of what a cluster was founded with. So a cluster of 926ea8bf could never
get five holders or hubs, one that grew from six nodes kept the placement of six, and a seventh region took a new cluster.

## Options

| option | for | against |
|---|---|---|
| Edit the cluster file, and restart the nodes in turn | No new message | The layout is a function of the founding cluster and the changes since. Nodes with two files would compute two layouts under one version, and history is deleted on the word of nodes with the same version. An emptied node could not tell which file is right |
| Replace the nodes one by one with others that are placed anew | Uses only `members` | Placement belongs to the cluster and not to a node, and every byte of history would move |
| One more kind of [saved change](changing-members.md) | The order, the disks, the clients' directories and the catching up all exist | No change while finals are stalled |

We built the third. Lanes already steer towards whatever holders the layout names, owners already start and stop by it, and history already follows both.
So the change itself is an edit of the tables (`Reconfiguration`, and then `Rebalancer.place`, as when a node joins). The work was in what happens during the move.

The change is saved as the operator's names and values, and not as the tables that follow from them. It is a few bytes at any size, and two operators who change different things both succeed.
The price is that `Reconfiguration` and the planners are part of the format, as `Rebalancer` was before.

## What status may say while copies move

A node's status is computed from its layout, with no survey. So it would have said `two-nodes` at the moment of the change, while every lane still had three holders.

| option | against |
|---|---|
| Survey all nodes for each status | 400 messages for a call that load balancers and scrapers make all the time |
| Gossip each lane's number of holders | One more thing in gossip that grows with the cluster, for an event that is rare |
| A second saved change, `Settle`, as `Activate` follows `Join` | Status says too little for a second or two at the end |

With `Settle`, the layout keeps the one before it until a node has seen every lane and partition in its place, and status gives the lesser of the two.
It names the version that it saw, so the end of one move can't end a later one. It does not wait for history, which may take days and has no bearing on whether finals go on.

The old layout has a second use. When owners go to hubs, all three of a partition may be new. They would have asked only each other for a snapshot, found none,
and replayed two horizons of every lane. They now ask the former owners too (`Layout.formerOwners`).
When twelve simulated nodes move to three other hubs, all 24 new owners start from a snapshot, and without this none does.

## Four holders are worse than three

A lane took each new holder as soon as that had caught up. On the way from three holders to five, the second one at home is ready first, being 2 ms away.
The lane then has four holders, needs three, and has two in one region: it outlives less than before the change, and less than after it.
A leader now takes no step that outlives less than both ends do, unless a holder has failed (`HolderPlacement.weakens`).

## No node was ready

The first run on twelve real processes printed `0 of 12 nodes are whole`, for a reason that also made each one unready: a copy of a lane that is catching up.
That had been harmless while a change gave new lanes to a few nodes. Now nearly every node gets some at the same moment, and a load balancer that asks `/readyz` would have dropped the whole cluster.
The simulation had seen nothing, since it asks for readiness only at the end. During a move, a lane no longer counts against a node that is not one of its voters,
and `ChangingPlacementTest` asks every node every 20 ms.

## What a move costs

| | |
|---|---|
| Twelve real nodes of 926ea8bf with distances and 500 events, upgraded, and given `survive=auto owner_regions=auto` | 12 of 24 copies of partitions and 30 copies of lanes moved. Status said `two-nodes` after about 3 s |
| The same change in the middle of `bench workloads/everyday.json --nodes 12 --per-process 4 --rate 20000 --seconds 50 --wan --set replicas=3`, on four cores of a busy machine, once | Every answer was right, and nothing was shed. The slowest window's totals took 673 ms, and the median 248 |
| Planning it on a node's loop, for 400 nodes | 10 to 116 ms with 6 to 20 regions, and 176 ms with 64 |

## The cluster file

Nodes know their cluster by what it was founded with: the greeting, a folder's own record and a client's fingerprint all compare that. So the file keeps the founding values for ever,
as it keeps the founders, and any old file starts a node. We thought of letting the file have the new values too. But an emptied node needs the founding ones to compute the layout,
and would have to take them on trust from a peer. A node that is given an edited file refuses it, and names `configure`.

A folder's record and the file's `[[joined]]` entries have only the *name* of a region that was added, since its round trips may change again.

## Regions

Only one class had sized an array by the number of regions (`RegionFailureDetector`). Clocks' voting groups, witnesses, gossip's peers, timeouts and the clients read the present layout already,
because a region without nodes could always get its first one. Regions are only ever appended, so their numbers in saved changes keep their meaning.

A new round trip plans the holders again, but leaves the hubs: a hub that moves copies every archive and lane, which a correction of 5 ms should not set off.
The simulated network keeps the distances that it was first given, so every seed that changes a round trip runs on with a wrong table.
