# A repeated `--accept-loss` gave up events that were saved after the loss

**How it showed.** In a simulated cluster of five, two holders of a lane came back empty, and their loss was accepted. The lane went on with them. They were then cut off together,
and saved an event. The same word was told again, as the command does until it has seen finals flow. The lane was forced a second time, without that event, and the owners' finals differed.

**Cause.** [A repeated word spared a node that had come back](bug-gone-silences-a-running-node.md) only from being marked as gone. It still counted as named when a lane was forced, or older history given up.

**Fix.** A named node that has run since the word was first given must answer before anything is given up, like a node that was not named. Status says so while a lane waits for it.

**Tests.** In `GoneDisksTest`: `aRepeatedWordGivesUpNothingThatWasSavedOnTheNewDisks`, `onlyANewWordForcesALaneWithoutNodesThatCameBackAndWereLostAgain` and `noHistoryIsGivenUpWhileANodeThatCameBackIsSilent`.

**Cost.** If such a node is really lost again, finals wait until the command is run again.
