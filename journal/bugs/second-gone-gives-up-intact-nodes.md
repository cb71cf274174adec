# After one accepted loss, the same word gave up those nodes though they had their data

**How it showed.** Two of five nodes lost their disks, the loss was accepted, and they were filled again. Later both were cut off from their peers, and confirmed 30 events. The same command then exited with 0, removed both, and gave those events up. Without the earlier loss it refused.

**Found by.** An independent tester, on real processes, who attacked a fix for [accept-loss-exits-1](accept-loss-exits-1.md). No release had it.

**Cause.** That fix let a word with the last record's names pass if nothing more would be lost. Each node judged that by its own survey. To a node that is cut off, the silent members have their disks, so the only nodes that could refuse did not.

**Fix.** It was undone. Asking for an answer from every member would have mended this case, but the exemption would still never expire.

**Test.** `InterruptedLossTest.aWordThatTheNodesHaveCarriedOutAloneIsKnownAgainButAllowsNothing` requires that nodes refuse the same word once the named ones have their data, in a cut too.
