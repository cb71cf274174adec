# A flood misses its bars

**Open.** No answer was wrong.

**How it showed.** `bench/overload.py flood --capacity 3000000` on 18 nodes answered 0.7 to 1.3 million a second, and its check took minutes.

**The cause of that was `bench`,** which kept an object for each event of a split batch, and sized its check by what was offered. Both are fixed, and such a run is now checked in 13 to 21 s.

**What is left.** [The figures](../steering-by-a-window.md#real-processes) for a busy merchant are single runs, and most are of a controller that was taken out again.

- In three floods, nodes saved 83 to 121% of a nominal capacity, and the slowest pairs took 1.1 to 1.6 s. [Keeping the lane limited](../steering-by-a-window.md#keeping-a-flooded-lane-limited-alone) while only the fullest partitions lag did not help.
- Beside one merchant at twice what its owners take, the others' receipts took 244 to 676 ms at p99, against 111. Behind gateways they took longer. The generator's cores were nearly full at the onset, so a part of that is its own.
- The clients' backlog lasts until their deadline, so "normal 5 s after it" was never seen within a run.

[Later runs](../a-flood-and-its-excess.md#the-bars-on-real-processes) have a dead hub node, and a flood of reads. In the simulator the others' receipts are late in every second beside the busy merchant, and not only at the onset. With the test's probes added to the load, others also got a few refusals.

**Test.** `BusyMerchantTest`, expected to fail, holds the other merchants' receipts to the bar of `bench/overload.py`. In simulated time they took 503 to 527 ms at p99 with three seeds, against 104 without the busy merchant. So the generator is not the cause.
The bars for a flood on all partitions are missed only on real processes, where `bench/overload.py` exits with 1.
