# A jump that all nodes had refused was believed when all but one restarted

**How it showed.** All clocks jumped an hour ahead, and every node refused them. Then two of three nodes restarted, or five of six. They believed the jump
after 3 s, and took that hour to have passed. That would close its windows early, which can't be undone.

**Cause.** The first fix of [one-clock-outvotes-all](bug-one-clock-outvotes-all.md) asked for two running peers. It forgot that the one which was left had seen the jump together with the others.

**Fix.** A report of the time says whether its sender sees a jump, and whether it has heard another node see it too. One peer that says the latter is enough to keep a
starting node from believing the clocks. That node then says the same. A node forgets it as soon as it believes the clocks again.

**Tests.** In `CheckedClockTest`: `aJumpThatTwoNodesSawIsRememberedWhileAnyNodeRuns`. `aJumpThatIsOverGivesOneNodesClockNoMoreWeight` checks that it is forgotten.

**Cost.** One byte in gossip's answers has two more values. If the last node that saw a jump runs on alone, and its own monotonic clock then goes wrong too,
the nodes that start follow it until `clock accept`.
