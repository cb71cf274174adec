# Nodes that are only cut off can be given up, and go on confirming events

**Open.** It takes an operator's false word.

**Found by.** Reasoning about the diagnosis. An independent tester then tried plain `--gone` in a cut, which lost nothing.

**How it shows.** In simulation, all holders of a lane are cut off, and the other side accepts their loss. They confirm events until they hear of the record, and those never count.

**Cause.** From the larger side, a cut looks like dead machines. Status offers `--gone` there only if the disks are lost for good, and the command refuses any node that it or a peer can reach.

**Why no fix is possible.** The larger side sees the same in a cut and after a fire, and must be able to go on after the fire. The smaller side sees the same whether or not it was given up.
It could refuse events whenever it hears no majority. But its receipts would still race with the word, unless every receipt waited for most members, or rested on clocks. A claim in the cold store, as for a restore, would help only where both sides reach that store.
Nothing is deleted: the nodes exit when the cut heals, and `audit --given-up` exports their events.

**Test.** `ReturningHoldersTest.norIfTheyWereOnlyCutOffWhenTheyWereGivenUp` is expected to fail.
