# One loss could take two runs of the command

**How it shows.** One holder of a lane was given up, and another had a damaged journal. The record ended three other lanes, but not that one. After the restart it was found to have gone back, and finals went on waiting.
The command said: "This run of the command has recorded a loss already. Run it again to accept a further one."

**Found by.** `./tidemark simulate --disasters --seeds 10164` at 4487c7d6: one of 200 seeds there.

**Cause.** Both surviving voters ended at entry 187, and a node had seen entry 189 committed. Only an election held a lane against such evidence, and none could be held before the word, since a starting voter waited for the lost one.
The same word froze the nodes. The plan looked at the voters' copies alone, found a quorum, and left the lane as it was.

**Fix.** A frozen node reports the committed entries that it knows of, and the plan ends a lane whose voters lack one. A survey can't do that: among running nodes, a copy may simply lag.
Letting one run make several records was rejected, since a command that is left running would then accept losses that nobody has seen.

**Test.** `LossAgreementTest.theOneRecordAlsoEndsALaneThatLacksAnEntryWhichANodeHasSeen`.
