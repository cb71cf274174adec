# One loss can take two runs of the command (open)

**How it shows.** One holder of a lane was given up, and another had a damaged journal. The record ended three other lanes, but not that one. After the restart it was found to have gone back, and finals went on waiting.
The command said: "This run of the command has recorded a loss already. Run it again to accept a further one."

**Found by.** `./tidemark simulate --disasters --seeds 10164` at 4487c7d6: one of 200 seeds there.

**Cause.** The lane's loss showed only after the record, and one run makes at most one record. Why it did not show sooner was not traced.

**Not fixed.** With a second run of the command, that seed keeps every promise. The simulated operator does not give one, so such seeds still fail.

**Test.** None but the seeds' rule `RECOVERY`.
