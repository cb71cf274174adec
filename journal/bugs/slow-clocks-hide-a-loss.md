# Slow clocks hid a loss

**Found by.** An independent tester of the known limits, on real processes.

**How it showed.** One node of three was down. The others gave a final of 1,200, and lost their disks. All started with clocks five minutes behind. `recover lost` marked no window, and with the clocks repaired the window was final with 0.

**Cause.** The end of the lost time came from the clock and the owners' finals, and its start from the lane's last frontier. So it ended before it began. Clocks were compared only with each other.

**Fix.** A frontier is a time that had passed, so it shows a slow clock.

- `recover` waits while any clock is over a second behind a frontier in any remaining lane or archive (`ClockObjections`), and says by how much.
- The command waits without a limit, and a slow clock reaches that frontier in the end. So a node that has seen one behind adds the time since then, by its monotonic clock.
- Empty nodes have no frontier. So the coordinator checks again once it has read the cold store, and waits with the nodes frozen.
- The fence lies after all those frontiers, so the lost time of a lane that may have had events is never empty.

The fence alone would have passed the first report, in which the survivor had been down for 2 s. It marks only two horizons past the survivor's frontier.

**A mistake on the way.** A survey's clocks are relative to the asker's estimate. The first version compared them with the frontier itself, and refused every loss.

**What is left.** Clocks that are past every remaining frontier when a process is first asked, and still far behind the lost ones, look like right clocks and an early crash.

**Cost.** A cluster whose frontier was once driven ahead by wrong clocks can accept no loss until that time has come, and its nodes have been restarted if they were asked before. It gives no finals until then either.

**Test.** `SlowClocksInLossTest`, with a survivor and with a cold store.
