# `--gone` did not at first name a lane that had lost all its holders

**How it showed.** Nodes were added, and a lane moved to one of them. Its three holders were then lost. The first answers, which are all that `--dry-run` prints, named two other lanes but not that one.

**Found by.** A tester, by reading; then a simulated story.

**Cause.** With no voter left, only the forcer judged the lane, by a directory that it had filled at its start. That showed a former holder as a voter that survived.

**Fix.** If every member that was not named has answered, and some have entries of a lane but none is a voter that has, every node names that lane (`DiskLoss.of`).

**Test.** `MembersAfterLossTest.theFirstAnswersNameALaneThatHasMovedSinceItsForcerStarted`.

**What is left.** While another member is silent, or if the former holders have been emptied too, the lane is named only once its forcer has asked about it. The command's last list has it.

**Cost.** Nothing.
