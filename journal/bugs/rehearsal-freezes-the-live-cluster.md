# A rehearsal reached live members that only its history knew of

**Found by.** An independent tester of the fixes to restores, on real processes.

**How it showed.** A rehearsal's cluster file lacked a member that was added after the backup. The store named it, with its real address. While the live twin of the rehearsal's coordinator was down, that member took the rehearsal's node for it, and froze. The live cluster then stood still until the rehearsal ended.
By reading, there was a second way: the rehearsal gave that member's address to its clients and commands, which could go on there.

**Cause.** Both clusters have the same id and identity, and an address in the history belongs to only one of them. Yet a node took any caller at a new address for a peer that had moved.

**Fix.** A caller at a new address must list the receiver in its cluster file, which is an operator's word, or have met a process that the receiver has met too. A rehearsal's nodes have met only each other. Nothing is saved for this, so restarts change nothing.
Clients get no address that a node knows only from history, while that node has no current copy, or the member is declared gone. They get port 1 of the node's own host, until the two have met.

| Not chosen | Why |
|---|---|
| Dial such a member only once it has dialled | It needs saved state, or two emptied nodes of a running cluster would wait for each other |
| A node whose finals flow refuses to freeze | The twin would still take the real node's place in that member's connections, and could later send it a record |
| Demand such members in the cluster file | It breaks the documented restore with the old file |

**Tests.** `PeerNetworkTest.aRehearsalIsNotTakenForNodesThatHaveMoved` and `aNodeThatHasMovedReachesAMemberThatItsFileLacks`. `ColdRestoreTest.aRehearsalOnACopyLeavesAMemberAloneThatOnlyTheStoreKnows` has both clusters on real processes.

**Cost.** A greeting has 9 more bytes, and up to 513 more to a member that the caller's file lacks. As first built, it also [turned away nodes that had only moved](added-member-shut-out-after-moves.md). A moved node whose folder is not current may still have to list the member in its file. The member's log says so.
