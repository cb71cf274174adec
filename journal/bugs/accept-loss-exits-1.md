# A repeated `--accept-loss` exits with 1 if the nodes have finished without it

**Open.** Nothing is lost or wrong.

**Found by.** The promise check, with a power cut during the command.

**How it shows.** The command is interrupted, the nodes record the loss by themselves, and a named node that was started empty catches up. Run again, the command refuses, since that node has its data. It names the record, and says that nothing more is lost.

**Cause.** The cluster then looks like one in which an operator names a healthy node by mistake, which the contract refuses. A record does not say whom its word named.

**What a fix takes.** The named nodes in each record, so that a word which the last record has carried out can succeed. That changes the formats of the folder and of the cold store, and every record's checksum must stay as it is. It was not built.

**Tried and undone.** A checksum of the names in the record's id let the same word pass again. [That gave up intact nodes](second-gone-gives-up-intact-nodes.md), which is far worse than an exit code.

**Test.** `InterruptedLossTest.aWordThatTheNodesHaveCarriedOutAloneCanBeRepeated` is expected to fail.
