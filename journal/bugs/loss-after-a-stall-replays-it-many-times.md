# After an accepted loss, owners are fed the stall's events several times before any final

**Open, and no test shows it yet.** 0.4.0 has it too. No wrong answer was seen.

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

**Tried.** Only the runs above. Giving the owners more memory is the one thing known to help.
