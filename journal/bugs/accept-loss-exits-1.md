# A repeated `--accept-loss` exited with 1 if the nodes had finished without it

**Found by.** The promise check, with a power cut during the command.

**How it showed.** The command was interrupted, the nodes recorded the loss by themselves, and a named node that was started empty caught up. Run again, the command refused, since that node had its data. Nothing was lost or wrong.

**Cause.** The cluster then looks like one in which an operator names a healthy node by mistake, which the contract refuses. A record did not say whom its word had named.

**Fix.** A list of names in each record would change the formats of the folder and of the cold store. But a record has a random id, and 24 of its 64 bits are now a checksum of the names.
A word with the last record's names counts as repeated, as long as it would give up nothing more. Any other is refused as before, and so is one for a record of 0.2.0.

**Tests.** `InterruptedLossTest.aWordThatTheNodesHaveCarriedOutAloneCanBeRepeated`, and `LostDisksTest` on real processes.
