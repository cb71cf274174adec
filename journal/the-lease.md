# The lease

**Question.** How do nodes that an operator has given up stop confirming events, if no message reaches them?

## The problem

Three of six nodes were cut off, and an operator on the other side accepted their loss. They went on, and said `saved` for 1,200 cents in a window that was a final 0.
Folders that were given up did the same when they were started out of the survivors' reach.

Each earlier fix had added a clue: a restarted lane counted who answered, with four cases; the cold store showed a later loss; a marker kept what the store had shown.
None of them helped a node that never restarted and had no store. [We had argued](bugs/gone-advised-in-partition.md) that no fix exists, but that argument assumed that any lane with a majority must go on saving for ever.

## Options

| A lease needs | Keeping the identity needs | Three of six are cut off and given up | Nodes die one after another | A region with most nodes dies |
|---|---|---|---|---|
| Most members | Half | Fenced | Receipts end at half | Receipts end |
| Half of the members | Most | **They confirm for ever.** The survivors get a new identity | Receipts end below half | Receipts end |
| Every lane | One lane | Fenced | Receipts go on | Receipts go on |
| **Most members, by heads or by regions; or every lane** | **Half both ways, and one lane** | Fenced | Receipts go on | Receipts go on |

These were compared on paper, and only the last was built. We began with the second, since an older fault test needs receipts from three of six nodes that have outlived the others.
But that row leaves the very bug that we set out to fix. Counting can't tell its two cases apart, and the lanes can: nodes that outlive the others have taken over every lane, and nodes that are cut off have not.

The third row alone would end all receipts in any stall that lasts a horizon, so one stuck lane among 400 would stop the rest. The lanes' proof also travels slowly under a hold, a few lanes in each message.
So counting stays, and what `survive` names is covered by counting alone. The rule does not read `survive`, so changing that needs no care.

## Decisions

**The lease bounds stamps, and not the moment of the receipt.** A lease on monotonic time must be checked again after each pause, and trusts the clock of the very node that is to be fenced.
Ours is one comparison for each batch, and the only clocks that it trusts are those of the survivors, which already date the loss.

**It lasts a horizon,** and at least 4 s. Two horizons after a loss are incomplete anyway, so that costs no further window unless `horizon` is under 2 s. Two horizons would fit too, but a resend of the last event would then fall outside.
It can't follow `pace`, which may differ between nodes.

**Promises ride on gossip, and only when they are needed.** A proof is a fact about the cluster, so any node may use another's. In calm the frontier is that proof, and a message grows by 9 bytes.
Once the lanes' proof is 1.5 s old, messages also have each member's promise, in about a byte. Asking most members directly would take 400 times 200 messages for each renewal.

**An empty folder or a copy promises nothing until others have proven a later time.** We first meant to let it count once it had caught up. But a survivor that is emptied may catch up from the nodes that were given up, and would be their fourth of six.

**A node that is joining or leaving counts against both sides.** Then no change needs a further step of agreement. The sides may differ by one step for each node. With two, the model breaks.
That takes a side that misses both halves of a change, while the other side still reads its lanes.

## Measured

All in simulation. On 24 nodes, no event was refused for the lease alone after a restart of one node, or of all: the clocks' check and the election took longer.
With the lease taken out, 6 of 12 seeds of `--disasters --nodes 6` gave wrong answers. With it, none of 80 did.

## What failed

- Regions first had equal weights however few they were. In a cluster of six nodes and one, the single node and any other then had a lease, and `norInAClusterOfTooFewRegionsToSurviveOne` showed it. Weights now count from three regions on.
- Gossip already had a time at which each lane had a quorum, for the failure detector. It could not be used as it was: a leader noted the present whenever no report was overdue, and time in which it was paused did not count. It is now the time of its last committed entry.
- The first model saved the record node by node, and kept promises of times that were proven already. Its larger searches did not end. It now saves in one step, and those with emptied machines have fewer restarts.

## Found by a second reading

| What showed, in simulation | Fix |
|---|---|
| Both halves of a cut of six gave each other up, and both kept the identity. One window was a final 100 on one side, and 103 on the other. The quorums were tested only against a lease, and not against themselves | A half also needs the newest member. A strict majority would do too, but would give every such loss a new identity. The model has only one record, so `LeaseQuorumsTest` covers this |
| Three of six machines were reverted, and started 30 s before the others. A final 1,200 became a final 0, even after the witnesses were back. The count of answers after a restart had been deleted as a clue for nodes that were given up, but it had guarded against this too | The count is back, for the frontier alone (`RevertedHalfTest`). So half of a cluster that restarts again needs the rest declared gone for finals, though it saves events meanwhile |
| With `max_uncertainty` at the horizon of 5 s, and clocks 4.8 s wide, no node ever had a lease | It lasts at least twice `max_uncertainty`, which is still within the two incomplete horizons |

No lease ended at the loss of a node or a region, with a horizon of 1 or 2 s: in two regions, in unequal ones, at `pace` 5 and 10, and on 48 and 400 nodes. On up to 48 nodes, after a pause of all for 12 s, the lease refused about 200 ms of events.

## What is left

[The guarantees](../docs/reference/guarantees.md#what-remains-impossible) have it. Most members can't tell a dead minority from one that has gone on, so that minority takes a new identity.
