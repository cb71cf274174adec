# What a gateway costs, and why it stays so

Can a gateway be several times cheaper?

**Not with this design. It got 15% cheaper.**

## The problem

On 400 machines of one core, with TLS, each gateway took 4.5% of its core. That is 8.9 CPU s per million at 2 million events a second, where the aim for the whole cluster is 8.

## Where it goes

A gateway with 125 batches a second wakes about 260 times: 125 for batches, 50 for slots, 50 for receipts, and 35 for pings, clocks and timers. Each takes 130 µs, since it finds every cache cold.

| Part | Share of its thread |
|---|---|
| The kernel and libc: waking, reading and writing | 38% |
| The JDK's TLS, with Netty's handler | about 25% |
| The rest of Netty, and the gateway's own code | about 37%, and no method has over 4% of it |

**The roofline** is the first row. A gateway with no code of its own would be 2.6 times cheaper, and 400 would still take 2.5 CPU s per million.

## What we tried

Six gateways with different flags shared one run, so all had the same noise. Equal ones differed by under 3%. Figures are shares of a core once warm, and compare only within a group.

| | Share of a core |
|---|---|
| As before | 3.7% |
| Only the quick compiler | 8.2% |
| BoringSSL in place of the JDK's TLS | 3.5% |
| Both | 5.9% |
| Only the optimising compiler | 3.7% |
| | |
| As before | 3.3% |
| **Huge pages (chosen)** | **2.8%** |
| With those, an eden of 4 MB, which stays in the cache | 2.9% |
| With those, BoringSSL | 2.9% |
| With those, Java's usual inlining. It doubles the compiling | 2.6% |
| With those, Netty's older allocator and one code cache | 3.0% |

We guessed that TLS was the cost, and that a native library would halve it. It is not the cipher that costs, but the way to it.

**The first minute** takes 7 to 13% of a core. With a tenth of the compilers' thresholds a gateway is warm after 30 s in place of 80, but compiles with 10 to 16% of its only core meanwhile. We did not measure what that does to stamps, and left it.

## What was not built

| Idea | Would save | Why not |
|---|---|---|
| Sleep through arrivals, and read at the slot | half of the wake-ups | A stamp would be 22 ms wider. The kernel's timestamps do not help, since TCP gives one for all that it has joined |
| Note the time of an arrival, and decrypt at the slot | about 12% | Reads would wait for the slot too |
| Every second slot in mid-window | about 30% | Receipts would take 22 ms longer, and have no time to spare |
| Send pings with the slot's batches | about 5% | They would queue at the node behind 22 gateways' batches, and widen stamps |

What works is fewer and larger batches from producers, since the cost follows messages and hardly events.
