# After an accepted loss, owners are fed the stall's events several times before any final

**Open.** 0.4.0 has it too. No wrong answer was seen.

**Found by.** An independent tester of [counting in a stall](../counting-in-a-stall.md).

**How it shows.** Five nodes on two or three cores took 30,000 events a second, with `horizon=4s`, `grace=1s` and four partitions. Two holders of a lane were cut off or killed, and `recover lost` accepted the loss about a minute later.
The owners' frontiers then stayed at the stall's start, and the command said "Partition 0 has no owner".

| Memory | After the loss was recorded |
|---|---|
| `memory_mb=16` | No frontier had moved after over four minutes. Two more runs were ended after about 45 and 65 s, the second with the load stopped |
| The same, with 0.4.0 | None had moved when the run was ended, after about 45 s |
| Heaps of 700 MB | They moved after about 20 s. By then two owners had each dropped 4.5 million more repeats, where about 2.4 million events had been offered |

**Cause.** Not established. The counters show that feeds read the lanes again several times, and that the frontier does not move meanwhile, so each pass would begin at the stall's start.
Once ids and pages are spilled, each repeat reads the disk, and an owner took only about 30,000 a second.

**In the simulator.** Five nodes saved 60,000 events in a stall of 40 s, each id once. Two holders of a lane had crashed.

| How the stall ended | Memory budget | Most repeats that an owner dropped |
|---|---|---|
| The loss was accepted | 300 kB, 1 MB or 100 MB | 181,550 with each |
| The two nodes returned | 1 MB | 1,550, all from before their return |
| They returned, and the other three restarted | 1 MB | 0 |

So the extra passes come with the accepted loss. A replay after a restart does not bring them, and they do not depend on memory.
The loss starts each node's engine again, and its counters with it. With 1 MB, two owners then dropped two passes' worth within 0.2 s, and a third within about a second, nearly all before they had a frontier.
Each counted three feed failovers meanwhile. That each failover begins a pass is a guess: which code asks for the events again is still not known.
Finals resumed within 6 s of simulated time with each budget, so the simulator shows the extra passes and not the wait of minutes.

**Tried.** No fix. Giving the owners more memory is the one thing known to shorten the wait.

**Test.** `LossAfterStallTest` is expected to fail: it allows an owner about one pass of repeats.
