# While node after node failed, no node's status said that it led one lane

**Open, and not traced.** Nothing was lost or wrong. It may be the check's mistake.

**Found by.** `check/run --trial hubs` with seed 1, [with the engine of 4b91a6bc9](../running-every-check.md#the-starved-trials-again-with-cores-of-their-own). Promise 62 broke in one of 77 cases.

**How it shows.** Four of twelve nodes were dead, the last for 15 s. The check asked the others for their status, and none led the lane of us-west-0, which was one of the dead. Ten seconds before, its leader had logged that it replaces the last victim as a holder. 15 s later the lane had five live holders.

**Cause.** Not proven. The check reads the nodes one after another, so it misses a leader that changes meanwhile. No window of that fault took over 0.7 s, so the lane can't have lacked a leader for longer.

**Test.** None but that trial, which was not run again.
