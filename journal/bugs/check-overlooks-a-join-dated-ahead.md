# The simulation's check asked a node that had not been started

**How it showed.** Seed 4504131 of 8482ce9b ended with an exception in `RecoveryCheck`.

**Found by.** The simulation.

**Cause.** The check waited for changes of members only until the frontier had passed true time. Most clocks had been ahead, so a join had a later time, and was judged in the midst of the later steps. The engine was right.

**Fix.** It waits until every node's frontier has passed the highest of any lane.

**Test.** `RecoveryCheckTest`.
