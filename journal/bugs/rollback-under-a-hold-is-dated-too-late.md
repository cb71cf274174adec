# Under a hold, a lane that has gone back names too few windows as lost

**Open.** No fix was tried, and it has no test yet.

**How it shows.** A lane's three holders are reverted with their whole machines, without `mark_dir` or a cold store, while a producer keeps a hold. They run without the fourth node, and restart once more.
When it returns, the lane stops, and the loss is accepted. But that begins 10 s before the hold, and not at the snapshot. Five saved payments of 1,200 are final as 0. Without the hold, all are incomplete.

**Found by.** An independent tester of losses, on real processes, who attacked [the fix that dates a rollback](rollback-is-dated-by-its-last-term.md). By reading, the earlier code has it even without a hold.

**Cause.** `RollbackCheck.stopBefore` moves back over a term only if its frontier passes the witness's entry by 10 s. A hold keeps the two equal, so a term from after the revert counts as sound.

**Not tried yet.** Also moving back while the kept entry was written long after the witness's. That can only name more windows.
