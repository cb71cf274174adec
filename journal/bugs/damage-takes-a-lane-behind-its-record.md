# No record ended a lane that damage had taken back behind an earlier record

**How it showed.** Soon after a loss, the journals of all three holders were damaged. Status said that the lane had gone back, but the command found nothing to accept.

**Found by.** The simulated disasters: one of 400 seeds.

**Cause.** From reading: the holders noted the rollback in an older generation of the lane, and the plan compared it with the generation of the last record.

**Fix.** A lane counts as having gone back if any of its voters says so (`LaneRemains.isRolledBack`).

**Test.** Only the seeds' rule `RECOVERY`.
