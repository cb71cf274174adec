# Recovery on separate machines

**The question.** On 18 machines at 2 million events a second, 0.3.0 had 21 windows of 1 to 3.6 s while owners caught up, and none was current 50 s after its restart.
Do [the fixed gap](listening-while-catching-up.md) and connections for bulk end that, with Linux's default buffers?

One machine can't say. `--wan` adds distance above TCP, so no send buffer ever limits a link, and a node that catches up takes its cores from the others.
The smallest cluster for it is that of the earlier runs: 18 nodes of eight cores, and 18 generators of four. Both versions run on the same machines.
