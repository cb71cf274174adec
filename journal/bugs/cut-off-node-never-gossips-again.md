# A node that was cut off during a restore stayed away for good

**How it showed.** Finals flowed, but one node and the others went on counting each other as away, and kept their stand-ins.

**Found by.** The simulated disasters: one of 400 seeds.

**Cause.** The command named nodes that were running again. During the cut, each side took the silent ones for gone and stopped gossiping with them, so neither spoke first afterwards.

**Fix.** Gossip is not told of the nodes that the command has seen running (`LossHandling.considerGone`).

**Test.** Only the seeds' rule `RECOVERY`.
