# A jump that all nodes had refused was believed when all but one restarted

**How it showed.** All clocks jumped an hour ahead, and every node refused them. Then two of three nodes restarted, or five of six. They believed the jump
after 3 s, and took that hour to have passed. That would close its windows early, which can't be undone.

**Found by.** Not recorded. It came with the fix of [one-clock-outvotes-all](one-clock-outvotes-all.md).

**Cause.** The first fix of [one-clock-outvotes-all](one-clock-outvotes-all.md) asked for two running peers. It forgot that the one which was left had seen the jump together with the others.

**Fix.** A report of the time says whether its sender sees a jump, and whether it has heard another node see it too. One peer that says the latter is enough to keep a
starting node from believing the clocks. That node then says the same. A node forgets it as soon as it believes the clocks again.

**Tests.** In `CheckedClockTest`: `aJumpThatTwoNodesSawIsRememberedWhileAnyNodeRuns`. `aJumpThatIsOverGivesOneNodesClockNoMoreWeight` checks that it is forgotten.

**Cost.** One byte in gossip's answers has two more values. If the last node that saw a jump runs on alone, and its own monotonic clock then goes wrong too,
the nodes that start follow it until `clock accept`.

**Two more ways,** both found by reading and then shown by their tests.

- A starting node that had been kept from believing a jump said that it had seen it alone, until it next heard a peer that saw it. If all others restarted just then, they believed the jump.
  It now says at once that two have seen it. Test: `aJumpIsRememberedByANodeThatHasOnlyJustBeenToldOfIt`.
- Jumps of 20 s, each followed by a restart of all nodes but one, were all believed, though the limit for their sum is 30 s. A lone peer's steady time is taken only within half the limit, and nothing said that
  others had seen the same. A report now also says when believed jumps have used up over half of the limit, and whether a second node has said so. Its steady time is then taken within the whole limit.
  That can't keep a node from believing the clocks. The same byte has two further values. Test: `smallJumpsAddUpAcrossARestartOfAllNodesButOne`.
