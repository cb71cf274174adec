# The audit called the logs whole after a lane had lost all of its entries

**How it showed.** A lane's three holders, which also owned the key, lost their disks. After `--accept-loss` the nodes gave 503 for those windows,
but the audit exited with 0 and said that the logs are whole.

**Found by.** A tester, on real processes.

**The cause.** A forced lane uses its entry numbers again, so the logs have no gap. And the audit looked for missing finals only where the remaining logs give results.

**The fix.** The audit reads [the lost windows](lost-lane-read-as-final-zeros.md) from every folder's `members/lost-history`. Those for which no folder has a partition's finals are damage,
until `keep` has removed them. Where finals are left, a lost event shows as a difference, as before.

**The test.** `AcceptedLossAuditTest`, for a lane that has lost all of its disks, and for one whose survivor had been down.

**The cost.** The audit also fails if nothing was lost but nobody can know that, as when a cluster of three loses two disks while all are down.
Clause 47 of the promise check is that case. It now requires that this is the only finding, and that the audit passes for the time since.
