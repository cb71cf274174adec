# `recover reverted` claimed the folders of other machines

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** All three nodes had the same `data` path, each on its own machine. `recover reverted` on one machine printed that it had marked all three. The other two folders still looked current.

**Cause.** The commands mapped each member's name to its path, and never asked whose folder was there. `recover moved` and `recover backup` used the same map.

**Fix.** `StoppedFolder.of` gives nothing for a folder that names another node. If a folder does not say whose it is, and two of the chosen nodes have its path, `reverted` and `moved` refuse, and ask for one name.

**Cost.** One small file is read for each member.

**Test.** `BackupsTest.ifAllNodesHaveOnePathOnlyTheNodeWhoseFolderItIsGetsMarked`.
