# `members add` wrote a cluster file from which no node started

**How it showed.** A new node was given a member's port for peers, or the address of a node that had been removed with `--url`. The command reported no error, and every node
that started from the new file exited with 78: "is used twice".

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The cluster compared a new address only with the members' client addresses. The command wrote the file without the check that reading it makes.

**Fix.** Peer addresses are compared too. The command notes the cluster's removed names in the file, and tries the new file before it proposes anything.
`ClusterFile.write` refuses whatever would not load, for every command.

**Test.** `JoiningMachineTest.noAddLeavesAClusterFileThatDoesNotLoad`.

**Cost.** Nothing.
