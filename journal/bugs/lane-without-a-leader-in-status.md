# While node after node failed, no node's status said that it led one lane

**It did not show again as a fault of the engine.** Nothing was lost or wrong. It is probably the check's mistake.

**Found by.** `check/run --trial hubs` with seed 1, [with the engine of 4b91a6bc9](../running-every-check.md#the-starved-trials-again-with-cores-of-their-own). Promise 62 broke in one of 77 cases.

**How it shows.** Four of twelve nodes were dead, the last for 15 s. The check asked the others for their status, and none led the lane of us-west-0, which was one of the dead. Ten seconds before, its leader had logged that it replaces the last victim as a holder. 15 s later the lane had five live holders.

**Cause.** Not proven. The check reads the nodes one after another, so it misses a leader that changes meanwhile. No window of that fault took over 0.7 s, so the lane can't have lacked a leader for longer.

**An attempt to show it.** In six simulated runs with twelve nodes, a lane's home and three of its holders were killed, 25 s apart. From 3 s after each kill, all statuses were read at one instant, every 50 ms.
Some lane had no leader in 53 of 10,560 readings. In the two runs that were looked at, that was always a dead home's lane, 6 to 7.3 s after a kill, when holders are replaced, and for three readings in a row at most.

So a lane changes its leader then, and for a moment no node says that it leads. `done_without` in `check/faults.py` reads only once, and would take such a moment for a fault. No gap came as late as the trial's, 15 s after the kill.

**Test.** None, since no promise was seen to break. The trial was not run again, and the check is unchanged.
