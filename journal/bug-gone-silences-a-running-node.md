# A holder that had just started marked a running node as gone

**How it showed.** In random runs of the lanes alone, a holder was told `--gone` just after its own start. It marked the named node's running process as gone, which then exited with 78.

**Cause.** A named node is marked unless it was heard in the last second. A process that has just opened the lane has heard nobody.

**Fix.** It marks nobody in its first second, as after a change of voters. The command repeats its word. A named node whose lane messages are lost for a whole second can still be marked.

**Test.** `ForcedChangeTest.aHolderThatHasJustStartedDoesNotTakeARunningNodeForGone`.

**Cost.** `--gone` takes effect up to a second later on a node that has just started.

**Still open.** `members remove --gone` repeats its word while it runs. If the named node has come back with an empty disk, and is then cut off for over a second, a holder that is told the word marks the new process.
That halts once it hears of the mark. Started again, it rejoins and becomes `whole`. The word names a node and not one of its processes, so only silence tells the lost one from the new one. Nothing more was tried.

**Test of what is open.** `GoneDisksTest.aRepeatedWordSparesANodeThatHasComeBackAndIsCutOffForAMoment`, an expected failure.
