# A repeated `--accept-loss` exited with 1 if the nodes had finished without it

**Found by.** The promise check, with a power cut during the command.

**How it showed.** The command was interrupted, the nodes recorded the loss by themselves, and a named node that was started empty caught up. Run again, the command refused, since that node had its data. Nothing was lost or wrong.

**Cause.** The cluster then looks like one in which an operator names a healthy node by mistake, which the contract refuses. A record did not say whom its word named.

**Tried and undone.** A checksum of the names in the record's id let the same word pass again. [That gave up intact nodes](second-gone-gives-up-intact-nodes.md), which is far worse than an exit code.

**Fix.** The checksum is back, but it allows nothing: the nodes refuse the word as before. The refusal only gains `"recorded": true` if the last record came of the same names, all that took part in it answer, and nothing is at risk.
The command then does what is left, as a plain `--gone` for the named nodes that do not answer. So it names no node that it has heard, and can accept no loss. Nodes that are cut off do not hear the record's members, so they refuse without that mark.

On five real nodes, two disks were lost, one node was started empty, and the word was given over HTTP. The command then exited with 1 before the fix. Now it removes the other node and exits with 0, and again with 0 after that.

**Cost.** The same line, run by mistake on a healthy cluster, changes nothing and exits with 0. Records of 0.2.0 have no checksum, so their words still exit with 1.

**Tests.** `LostDisksTest` requires the exit codes, and `InterruptedLossTest.aWordThatTheNodesHaveCarriedOutAloneIsKnownAgainButAllowsNothing` the nodes' answers.
