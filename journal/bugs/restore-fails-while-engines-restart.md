# A repeated `restore` failed while the engines restarted

**Found by.** An independent tester, in two of five interrupted restores.

**How it showed.** The command exited with 1, "No node could answer". The nodes finished by themselves.

**Cause.** All engines restart at once when a loss is recorded, and a request for the members was not repeated.

**Fix.** Once a node has answered a command, that asks for the members again for up to 30 s.

**Test.** `RemoveGoneMembersTest.aClusterThatHasAnsweredIsAskedAgainWhileItsEnginesRestart`.
