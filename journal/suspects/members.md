# Suspects: members, forced changes and clocks

| What was suspected | Verdict | Evidence |
|---|---|---|
| A restart loses a change of members that was pooled before an accepted loss, or makes two nodes' lists differ | fixed | [Both were shown.](../bugs/power-cut-drops-pooled-change.md) |
| A forced change drops a blank learner's entries without naming them | fixed | [blank-learner-hides-a-loss](../bugs/blank-learner-hides-a-loss.md) |
| A second forced change keeps too much | already fixed | [second-force-keeps-too-much](../bugs/second-force-keeps-too-much.md) |
| A leap of both clocks of one node, by under 5 s, moves its lanes' frontiers | fixed | [leap-of-both-clocks-moves-frontiers](../bugs/leap-of-both-clocks-moves-frontiers.md) |
| Restarts can still forgive a jump of most clocks | fixed | [Two more ways](../bugs/restarts-forgive-a-jump.md) were found |
| A jump that only one running node has seen could be refused after all | dismissed | In one story all wall clocks jump an hour ahead while one node runs. In another that node's machine is suspended for an hour while the others are off. Both times its monotonic clock is an hour behind every wall clock, and no other node or disk has counted the time. A rule that refuses the first lets one node's clock stop right clocks in the second |
| `--gone` stops a named node that runs again | fixed | [gone-silences-a-running-node](../bugs/gone-silences-a-running-node.md) |
| `--gone` removes a node on one missed survey | already fixed | [gone-removes-on-one-missed-survey](../bugs/gone-removes-on-one-missed-survey.md) |
| `--accept-loss` waits without need for a joiner that never started | dismissed | It does wait, and must. Such a node looks like one that ran beside the lost nodes, and has the only copy of a change that they accepted. The command and status name it, and starting it or naming it ends the wait: `MembersAfterLossTest.aJoinerThatNeverStartedIsAskedForAndMayBeStartedOrNamed` |
| The choice of a forced lane's successor has no test | already fixed | `SuccessorTest.aForcedLaneChoosesAmongAllItsVoters`, with the plant `forced-successor-from-a-quorum` |
| A process that hung while it was starting need not count as a lost disk | dismissed | One that hung before its first message has left no trace. To every node it is a new start from an old disk, which is how a backup is restored. `UnfinishedClaimTest` covers one that had been heard |
| Two processes that start under one name can both exit with 78, and nothing starts the node again | fixed | [two-starts-both-exit](../bugs/two-starts-both-exit.md) |
| Old news of a dead node looks new | fixed | [old-news-looks-new](../bugs/old-news-looks-new.md) |
| Nodes whose lists of changes differ can't reconnect | already fixed | [accept-loss-splits-members](../bugs/accept-loss-splits-members.md) |
| A node keeps the certificate of a mistyped host | already fixed | [stale-certificate](../bugs/stale-certificate.md) |
| Three nodes with thousands of partitions never get whole | already fixed | [many-partitions-never-ready](../bugs/many-partitions-never-ready.md) |
| The web page calls `grace` a stall, calls a frontier that is ahead flowing, and has others stand in for a joiner that never started | fixed | [All three were seen in Chromium.](../bugs/page-says-false-things.md) |
| Leaving asks open while a node stops can strand a reader, or delay a final | dismissed | The timer ends every open ask before the process may exit, and later asks end when the node stops answering. [60 more seeds](../bugs/planned-restart-outlier.md) broke no promise. Three were 51 to 65 ms late, through a stand-in relay |
| While half of the cluster is silent and the frontier stands still, no further dead node counts as away | fixed | [Shown under a hold](../bugs/hold-delays-stand-ins-for-half-the-cluster.md) |
