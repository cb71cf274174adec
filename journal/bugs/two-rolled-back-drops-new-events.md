# After two holders were rolled back, later events were in no final

**How it showed.** On 12 nodes, two holders of a lane went back by 0.4 s while the third was cut off. The lane went on and used some entry numbers again.
18 of 300 events that were saved afterwards, on sound disks, had the final 0, and every node was `whole`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Relays had read further than the lane now reached. Their position was only a number, so they skipped the new entries up to it.

**Fix.** A node now remembers the term and frontier of the last entry that it has read of each lane, saves them every 10 s, and names them in each request. So does a hello, for a disk that comes back late. A holder whose committed entries rule that entry out
notes a rollback in the lane's membership (step 21 of [the protocol](../../docs/internals/lane-protocol.md)). The lane then stops, across restarts too, status says why, and the audit fails.
`--accept-loss` names the time, and the lane goes on from its longest copy. Relays read again from where it went back, so what was saved meanwhile counts.
A first version missed rollbacks on six nodes or fewer, which the outside check found: there a lane's relays are its own holders, and their memory went back with them. So gossip now spreads those entries to all nodes.
The model leaves this out: it only takes steps away, in runs that have already broken the invariants.

**Test.** `LostEntriesTest`, in four stories with running relays, three in which other nodes have only heard of the entries, and four in which only a disk knows; `IncompleteFoldersTest.aLaneThatIsStoppedForHavingGoneBackIsDamage`.

**Cost.** The membership on disk and `progress/stored` have one more field each, so the format is new. Gossip messages grow by up to about 130 bytes. Hellos and feed requests grow by about 15 bytes, a feed's message by about 4, and a change of leader costs a feed up to two more messages.
An operator who gives up entries by moving `*.damaged` files away now mostly needs `--accept-loss` as well, since the nodes remember having read them. `UnreadableLogsTest` has that step now.

**What is left.** The lane now [waits for every node that may have such proof](rolled-back-lane-commits-before-it-stops.md).
A rollback goes unnoticed if no other disk has the entries, and every other node was cut off, or stopped before it had heard of them and saved that. Two of three nodes that go back while the third is cut off leave no trace at all. A `*.damaged` file is not taken as proof, since damage can make an entry in it look committed: it only gives a floor, and fails the audit.

**The case that stayed open.** One of three nodes is cut off, and the other two save an event
and give its final of 1,200. Both are restored from backups made before that event, and all three then give the final 0. Gossip, the last thing that was tried, can't reach a node that is wholly cut off.
No disk or process of the cluster then knows of the event, so a fix needs a witness outside it.

**Second fix.** [The file system is such a witness](../copied-folders.md), and so is `mark_dir`. Both holders are blank, and the lane waits.
`CopiedFoldersTest.noFinalChangesWhenTwoOfThreeNodesGoBackWhileTheThirdIsCutOff` follows it to new finals. A block snapshot without `mark_dir` still leaves no trace.
