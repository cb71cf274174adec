# The simulation waited for a joining node that a restore of all others had forgotten

**How it showed.** Seed 20792 at bbdf9e07 broke `RECOVERY`. A node was added, and before it had started, all five others were restored from backups of before that. Their finals resumed. The check waited for the new node too.

**Cause.** The schedule was wrong. [A restored cluster has the members of its backup](../../docs/reference/recovery.md), and later nodes must be added again. The simulated world has one list of members, which can't go back,
so `Disasters` uses only backups with today's members when it spares no node. It took the node that had never started for a spared one.

**Fix.** A joining node with an empty disk does not count as spared. All disks are still lost there, and every member's finals must resume within the same limit.

**Not covered.** The simulation still never takes the list of members back.
