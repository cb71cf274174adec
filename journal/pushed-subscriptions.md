# Subscriptions are shared and pushed

**The problem.** Each subscription [polled every partition](reads-by-long-poll.md) at two owners, so the owners' work and the bytes between regions grew with the subscribers.
On four cores, 5,000 subscribers got under 2% of their windows.

**The roofline.** A window must cross to a region once. Each process must get one message for each partition, at about 5 µs, and 50 µs for a wake-up. A subscriber must copy its own keys.
A node between owner and subscriber adds one hop, 1 ms, and one more thing that can fail.

## Options

Only the last was built.

- *A node keeps each subscriber's queue and position.* That needs bounds, and a hand-over when the node fails.
- *One full copy for each region, whose keeper chooses the owner.* It sends keys that nobody wants, and one pause of the keeper delays the region.
- *Ask the second owner only when the first is late.* That halves the bytes. But on 400 machines one hub was 80 ms behind another for minutes.
- *Share and push beneath the chain.* The reader still names its position and the owner, and `HedgedRead` still chooses owners. Readers at one position share an ask for the union of
  their keys, in each process and on a mirror. A sender that has answered goes on by itself. The two owners have different mirrors, so a window reaches a region twice, over two links.

## What it gains

`bench/probes/ManySubscribers`: 12 nodes in one process, `--wan`, 20,000 events/s, 32 keys for each subscriber, raised limits on clients. Cells are the median time, in ms, until the last subscriber had a window.
Both machines were busy with other work. On the second, the 32 virtual cores waited 150 to 700 s in each run of 87 s, and a phase had only three windows.

| subscribers | pushed, 8 windows | second machine: polled, three runs | pushed, three runs |
|---|---|---|---|
| 6 in Java | 146 | 159, 203, 204 | 165, 187, 179 |
| 1,000 on six clients | 150 | 221, 210, 270 | 193, 220, 207 (both still compiling) |
| 5,000 on six clients | 205, on four cores; none missed | 756, and not reached | not reached |
| 1,000 clients in one JVM | 162 and 188; at most 309 | 278, and two that did not end in time | 203; 3,101, with 11% over 2 s late; one did not end in time |
| 12 HTTP streams, with pairs | 178 | 186, 306, 204 | 186, 229, 172 |
| 1,000 streams | 183 | 272, 442, 302 | 191, 252, 194 |
| 5,000 streams | 274; none missed | | |

So 1,000 separate clients missed the aim of 10 ms. Each has 24 pushes a window and its pings, and they shared the cores with the nodes. The runs that collapsed look like [a crowd that could not catch up](bugs/late-subscribers-never-catch-up.md).
With shared answers alone, 1,000 streams added 50 to 100 ms on four cores, and printing was the largest part. Texts are now kept for all streams (`EventTexts`). That was not timed by itself.

`everyday.json` on 12 nodes at 60,000 events/s sends 88 bytes an event between regions. That now includes the subscribers' results, which went uncounted on clients' connections before.

## A thousand separate clients

We took those 16 to 42 ms for the probe's own, since its clients share one JVM. That guess was wrong. Six *witnesses* in another process, on a core of their own, subscribed after the crowd and were nearly as late.

**The roofline.** On twelve nodes, each has 167 clients, and 1,000 pushes for them from the sooner owners. One write for each connection, at 12 µs, and 2 µs to cut and encode each push, come to 4 ms.
A profile gave 9 µs for a push: 4 in flushes, 2.3 to encode and queue it, 1.3 to join the group again, and 1.2 to cut it out. The code showed that a far region paid twice, since a hub served its own crowd before its finals left for the mirrors.

`bench/probes/subscribers`, [as in the benchmarks](earlier-benchmarks.md#subscribers-and-scorers). Cells are the ms added to the median window, which took 216 without the crowd. Each pair of rows took turns.

| | Witnesses, run by run | The last of the crowd |
|---|---|---|
| A write for each partition's push | 34, 34, 27 | 38, 39, 37 |
| Writes in slices, between which more pushes come (d0a86ecc) | 23, 21, 27 on a busy host | 28, 30, 33 |
| A write for each partition's push, again | 30, 34, 32 | 38, 39, 41 |
| No write until the pushes are made; other regions' finals first; a follow remembers that its group has its keys (chosen) | 10.3, 10.5, 20 | 30, 26, 31 |

The last three changes were timed only together. A lone subscriber is not held back: six of them had a window after 216.3 to 216.6 ms before, and 216.3 to 216.4 after.

What the crowd has beyond the witnesses is the probe's: a client spends 0.7 ms of CPU on a window, and a region's 167 shared nine cores. In one run on 32 shared cores, witnesses were 9 ms later and the crowd 11.
In that run 5,000 subscribers on six clients missed nothing, and were 36 ms later. The last of 1,000 HTTP streams, which wait for pairs, had a window after 297 ms. Neither delayed the witnesses.

**Still open.** A thousand clients in a cold JVM fall seconds behind, and catch up. Late clients search for owners, and so connect to more nodes. With a limit of 2,048 connections for four nodes,
choosing whom to evict then took a tenth of the loops' time. Not tried: making the pushes of the owner that stands by last, which would cost time when the first has failed.

## What it costs

`simulate --calm --nodes 24 --clocks everyday`, one subscriber in each region. Totals in ms; for a fault, its slowest window, as the mean and the worst of 18 or 12 seeds.

| | calm | a node is killed | a region is killed |
|---|---|---|---|
| polled | 206 | 257, 372 | 340, 599 |
| two of the mirrors are pinged (37531dce) | | 310, 623 | |
| each mirror in use is pinged, with 60 ms to answer | 208 | 298, 434 | 409, 583 |
| the same with 20 ms, plus twice a slow ping's time (chosen) | 208 | 289, 394 | 392, 583 |

One window is still later than it was. A dead node in a hub makes the local owner late, and may also be the other owner's mirror. The reader then needs a far round trip.
Simulated clients are not told of a broken connection, as real ones are after a kill, so these are the figures for a silent failure. Only a direct stream for each reader would avoid that round trip.

Real machines pause for longer than those 20 ms. In the simulator, a mirror that stood still half of the time, for 20 to 80 ms at once, delayed none of 100 windows by over 8 ms,
and the owners sent 204 answers in place of 200. A reader that goes round a mirror keeps following it, so a false alarm costs one ask.

## Wrong guesses

- That one silent mirror never matters, since the other delivers. See above.
- That a follow may go on through a backlog. The owner that stood by then sent it too. Such an answer now ends the follow.
- That a follow has one waiting ask. The loser of a race still waits when the next ask comes, so follows were reopened and keys crossed again. Only a test that counted bytes showed it.
- That a reader is never ahead of its mirror. It is, whenever the other owner was first.

**Not tested:** with Linux's defaults an idle connection starts slowly, so a large union may reach a mirror a round trip or two later than one subscriber's few keys would have.
