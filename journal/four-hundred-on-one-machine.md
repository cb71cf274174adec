# Four hundred nodes on one machine

**Problem.** The first runs of `steady.json --nodes 400 --per-process 25 --rate 1000000 --wan` on 32
cores saved a few thousand events a second. Idle, the cluster used 12 cores in one run and 18 in
another; the bar is 6. In the simulation, which does not charge for CPU, the same code was fine.

**Cause.** A node is tuned to spend about 1,100 messages and 300 syncs a second, which is a small
part of one core. Here it has a twelfth of a core, and a share of one disk. Once receipts took over
500 ms, producers resent everything, and the cluster never got out.

**Options.**

- *Fewer messages for everyone.* Real nodes would pay for a test rig, in later receipts and slower
  takeovers.
- *Slow down when timers run late.* A one-core node's timers also run late while it compiles, and all
  holders of a lane must agree on how long silence may last.
- *A setting.* **Chosen.** `pace` makes the loop's time run that many times slower for lanes and
  feeds (`PacedHost`), so every period and every timeout stretches together. A window's end is still
  promised, and passed on, at once. `up` and `bench` set it from nodes per core, and report it.

Also, on large grids a feed with no events now says that it will rest, and beats a third as often;
and a row's relay for a column is the node that is itself in that column, which leaves about 40
connections for feeds and lanes.

One run of 25 s each, at 1,000,000 events a second (commit 20759e3):

| pace | compiler | totals p99, ms | pairs p99 | receipts p99 | messages per node | idle cores |
|---|---|---|---|---|---|---|
| 3 | optimising | 2,529 | 3,510 | 7,242 | 275 | 4.9, and 1.6 still compiling |
| 3 | quick only | 646 | 1,146 | 313 | 365 | 6.4 |
| 5 | optimising | 629 | 1,421 | 312 | 246 | not run |
| 5 | quick only | 584 | 1,315 | 277 | 248 | not run |

At pace 3, sixteen optimising compilers took 9 cores just as the load arrived. We chose pace 5 with
the optimising compiler: it keeps up, and used the least CPU (21.6 s per million against 23.9 and 25.3).

**The price.** Pairs and provisional results come later, and a failure takes five times as long to
notice. So these runs show that 400 nodes are right and that totals are quick; the other bars for 400
nodes are judged [on 400 machines](real-machines.md), at pace 1.

**What limits it** is the shared disk and the kernel, not the events: syncs took 7 of the 21 cores,
and the slowest node's took 60 to 90 ms.

**Later,** with [fewer bytes for each event](bytes-per-event.md), 2,000,000 a second was sustained once.
But a fresh virtual machine's first run falls behind even at 1,000,000 ([the figures](earlier-benchmarks.md#400-nodes-on-one-machine)).
We guessed at the first touch of memory, and were wrong twice: neither touching the heaps in advance nor
touching 64 GB before the run helped. The first write to each block of a new disk is the next suspect.
