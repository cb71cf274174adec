# After an accepted loss, nodes kept different lists of members

**How it showed.** Under a hold, an add was saved on two holders while the third was cut off, and feeds brought it to the other nodes. Those two disks were
lost, the operator asked for a removal, and then accepted the loss. Most nodes accepted [add, remove], and the one that had been cut off [remove].
Much later, an event saved by the new node counted on two owners and not on the third.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A verdict must depend only on the lanes, but a forced change took the proposal out of its lane while some nodes still had it in memory.
And nothing compared the nodes' lists, beyond their lengths.

**Fix.** Before a lane is forced, or older entries are given up, the node that does so swaps undecided proposals with every member that was not named, until all
have the same (`ChangeLog.notSharingProposals`, `ForcingGate`). Relays count what they pass on as theirs too. Until those proposals are judged, they go to every peer
that gossips, so a node that restarts gets them again.

As a backstop, gossip carries a digest of the list. A node that meets another list stops its frontier, is not ready, and says so, until that peer shows a list that fits or is
declared gone. The greeting no longer turns such a peer away, or neither would find out.

**Tests.** In `MembersAfterLossTest`: `aChangeInTheLostTailIsTakenByAllNodes` and `nodesWhoseListsDifferGiveNoFinalsAndSaySoUntilOneSideIsEmptied`.

**Cost.** A forced change takes one or two round trips longer. Each gossip message has 4 bytes more, and the message of changes has new fields, so the wire format is now 4. Pooled proposals
were at first only in memory, which was [another bug](power-cut-drops-pooled-change.md).
