# A repeated `--accept-loss` gave up events that were saved after the loss

**How it showed.** In a simulated cluster of five, two holders of a lane came back empty, and their loss was accepted. The lane went on with them. They were then cut off together,
and saved an event. The same word was told again, as the command does until it has seen finals flow. The lane was forced a second time, without that event, and the owners' finals differed.

**Cause.** [A repeated word spared a node that had come back](gone-silences-a-running-node.md) only from being marked as gone. It still counted as named when a lane was forced, or older history given up.

**Fix.** A named node that has run since the word was first given must answer before anything is given up, like a node that was not named. Status says so while a lane waits for it.

**Tests.** In `GoneDisksTest`: `aRepeatedWordGivesUpNothingThatWasSavedOnTheNewDisks`, `onlyANewWordForcesALaneWithoutNodesThatCameBackAndWereLostAgain` and `noHistoryIsGivenUpWhileANodeThatCameBackIsSilent`.

**Cost.** If such a node is really lost again, finals wait until the command is run again.

## The fix still let an old answer force the lane again

**How it showed.** In a simulated cluster of three, two nodes came back empty, and their loss was accepted. The word was repeated while they caught up, and they answered that they were blank.
Just after they had caught up they were cut off together, and saved an event. The third node forced the lane again, and its final lacked the event that the other two had in theirs.
In a sweep with no lost messages, a second force after they had caught up came in 2 of 57 runs.

**Cause.** A node that had come back had to answer, but any answer would do, however old. A blank voter usually stays blank. One that a forced change has seated does not.

**Fix.** Once a word has forced a lane, it does not force it again while a named voter that has come back is not known to have its copy. Status names that voter. A new word then asks all nodes anew.

**Test.** `GoneDisksTest.norDoesItIfTheyAreCutOffJustAfterTheyHaveCaughtUp`.

**Cost.** If such a voter can't catch up without another force, as when it restarts while blank, finals wait until the command is run again.

## A new run, or a forcer that had restarted, still did

**How it showed.** The same cut at the same moment, after the command was run anew or the forcer had restarted. The lane was forced twice, and the three owners' finals had the sums 9, 9 and 0.
A sweep of 160 timings, with restarts and new runs, forced the lane twice in 83 and failed in 28. With the fix it did neither in any.

**Found by.** A tester who attacked the fix above.

**Cause.** Only the forcer's process remembered that it had forced, and only until the next word.

**Fix.** Nothing rests on that memory now.

- A blank voter says in its answer whether a forced change has seated it. No word takes such a voter for lost while the lane can go on with it.
  That goes too for a voter whose answer is from before the generation's first leader. The forcer's question carries the membership, so that it learns better.
- The forced configuration names the run of the command. That run never forces the lane again, and a forcer that restarts knows that the lane's voters have come back.

**Tests.** In `GoneDisksTest`: `norDoesANewWordThatIsGivenWhileTheyCatchUp`, `norDoesAnyWordIfTheForcerRestartsWhileTheyCatchUp`, `aForcerThatRestartsKnowsThatTheNodesWhichItSeatedHaveComeBack`
and `onlyANewWordForcesALaneWhoseNewDisksAreLostThoughTheForcerRestarts`. Two more show that a new word still forces a lane that needs it.

**Cost.** The disk and peer formats changed: a configuration has 8 more bytes once its lane has been forced, and a reply to a hello has one more kind of copy.
A lane that needs a second force always waits for a new run. A seated voter that runs and can't catch up must be restarted first. Status says both.
