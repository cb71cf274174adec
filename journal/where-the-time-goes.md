# Where the time goes at full size

**The questions.** [Gateways as processes](gateway-processes.md#questions-that-only-separate-machines-can-answer) has four that need 400 machines. Two more need the same cluster:

5. In which phase does a window lose its time against the limit, and is that all machines' work or the last one's?
6. At 10 million events a second on 36 nodes, which thread is full first?

One machine holds neither the load nor the gateways. The smallest cluster has 400 gateways of one core, 18 nodes of eight and 18 generators of four. The peak adds 18 nodes and 12 generators.
