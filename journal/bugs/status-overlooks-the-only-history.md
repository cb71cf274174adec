# Status said "Nothing is lost" of the only disk with a lane's history

**How it showed.** Two of a lane's three holders were emptied in turn, and voted again before they had copied its history. Then the third died.
Finals flowed, and `status` said that nothing was lost, so an operator might have thrown that disk away. `members remove --gone` did see the loss.

**Found by.** Reading.

**Cause.** The diagnosis asked only whether a copy is blank. A copy stops being blank once it has the recent entries.

**Fix.** Events are at risk too if each usual holder is silent, is blank or has a gap. That is too careful if the gaps differ, or if a stand-in or the cold store has the entries.

**Test.** `DiagnosisTest.aDeadNodeMayHaveTheOnlyHistoryThoughTheOtherHoldersVoteAgain`.
