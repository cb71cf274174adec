# One JVM policy, and what `bench` counts

**Problem.** `bench` worked out from the workload's rate how much heap its nodes would need, and had them touch
all of it before the load. `node` can't know the rate, so users got slower pauses than the ones we published.

**Decision.** `JvmFlags` now looks only at a process's share of the machine. The question left was whether
everybody should touch the heap that they start with, or nobody.

`steady.json --nodes 6 --rate 300000 --seconds 24`, alternately, two runs each. The machine was very busy with other
work (a load of about 100 on 32 cores), so only the large and repeated difference means anything.

| | all pauses, s | longest pause, ms | CPU s per million | totals p99, ms | peak resident, MB |
|---|---|---|---|---|---|
| Nobody touches it (the commit "Start bench's nodes as any others, and report bytes per event and takeovers") | 8.0, 11.3 | 98, 132 | 9.3, 11.6 | 216, 270 | 667, 695 |
| Everybody does | 4.1, 3.1 | 242, 113 | 8.9, 8.1 | 240, 219 | 670, 667 |

The time in pauses fell by half or more, for the same memory under load. The longest pause and the time to final showed no gain
above the noise. So a process touches its first heap if it is alone on its machine or has two cores to itself. The price is
that an idle node is resident with 384 MB to 1 GB. (A node with a machine to itself [now starts larger](a-lost-region.md).) A heap that has to grow still does so in a pause, now also in `bench`:
**the figures at the highest rates from before this change had a help that users did not get.**

**Bytes.** In the same runs, nodes sent each other 94.4 to 94.6 bytes for each event, all of it across regions, as
each node had a region to itself. The disks held 138.1 to 138.3. The sizing guide had said that an event is stored three times; it is six.

**The peer** is now in `peer/`. Its ids had 16 bytes whatever ours had, and its watermark allowed for 200 ms whatever the
workload's clocks were, which flattered us on workloads with good clocks. It now reads both from the workload. Three short
runs, with text, UUID and hexadecimal ids and watermarks of 200, 20 and 10 ms, passed its own check.
