# With slow clocks on the new machines, a final of 1200 became a final 0

**How it showed.** Two of three nodes gave a final while the third was cut off. They were replaced by empty machines whose clocks were 20 s behind, and the loss was accepted. That window was not among the incomplete ones.

**Found by.** A story that was written to attack the record.

**Cause.** The record's incomplete windows end at the coordinator's time, which follows most clocks. The survivor knew better, and was outvoted.

**Fix.** No record is begun while any running node's clock is untrusted, or two are over a second apart (`LossHandling.clockConflict`). Comparing the clocks alone was not enough: once they were repaired, the nodes still went by the old time, since they did not believe the jump. Taking the latest clock was rejected, because one that is a year ahead would make a year incomplete. If all clocks are behind alike, nothing can tell.

**Test.** `InterruptedLossTest.theClocksOfTheNewMachinesAreBehind`.
