# After a long stall, a pipe called a taken prefix free

**Found by** an independent tester of the operator's tools, at 423b1165a.

**How it showed.** One run sent 70 cents. Two of six nodes were killed, and a second pipe with the same `--id-prefix` sent 300 and stayed open until they were back, over two horizons later.
It said that both rows were saved, and exited with 0 and no warning. The finals had 70.

**Cause.** Rows went out in the stall, and the claim on the prefix was judged only afterwards. By then the first run's claim had run out, though its ids had made the new rows repeats.

**Fix.** No row goes out without [a lease on its prefix](../leases-on-prefixes.md). The reproduction then held.

**Test.** `PrefixClaimTest` requires that no row goes out in a stall. It has no case of its own for a stall of this length.
