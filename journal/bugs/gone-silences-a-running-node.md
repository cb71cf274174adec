# A holder that had just started marked a running node as gone

**How it showed.** In random runs of the lanes alone, a holder was told `--gone` just after its own start. It marked the named node's running process as gone, which then exited with 78.

**Found by.** The independent review of b356b388, in its list of suspects: it had seen this, but kept no reproduction.

**Cause.** A named node is marked unless it was heard in the last second. A process that has just opened the lane has heard nobody.

**Fix.** It marks nobody in its first second, as after a change of voters. The command repeats its word.

**Test.** `ForcedChangeTest.aHolderThatHasJustStartedDoesNotTakeARunningNodeForGone`.

**Cost.** `--gone` takes effect up to a second later on a node that has just started.

## A repeated word marked a node that had come back

**How it showed.** `members remove --gone` repeats its word while it runs. The named node had come back with an empty disk, and was then cut off for over a second. A holder marked the new process, which exited with 78.

**Cause.** The word named a node, so only silence told the lost process from the new one.

**Fix.** A word is about the processes that have been silent ever since it was first given. A holder spares a node from which it has had any lane's message since then.
Each run of the command sends a number, so that a holder knows when a new word begins, and the names of the nodes that have answered it, for a holder that has restarted or can't hear them.

**Tests.** In `GoneDisksTest`: `aRepeatedWordSparesANodeThatHasComeBackAndIsCutOffForAMoment`, `aWordSparesANodeThatTheCommandHasSeenComeBack` and `onlyANewWordNamesANodeThatCameBackAndWasLostAgain`.

**Cost.** A node that comes back and is lost again while the command runs takes a second run, and the command says so. `POST /v1/members/gone` has two more members, both optional.

**Left.** A node that has never answered the command, and that a holder has not heard since it was first told, is marked. That is what the word asks for.
A repeated `--accept-loss` had [the same fault](repeated-accept-loss-forces-again.md).
