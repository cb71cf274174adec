# Lost packets

A window waits for the slowest of thousands of connections. TCP holds back all that follows a lost packet for over a round trip, or for 200 ms more if
nothing follows it. The aim: at one loss in 8,000 packets, a p99 within 30 ms of that without loss, for at most 155 bytes an event between regions.

## The rig

`--wan` delays above TCP, so it shows none of this. `bench/lossy/run.py` has a namespace for each region, and a forwarder between TUN devices, since the kernel had no netem.
It loses packets at random, in both directions, also inside regions and on clients' links. Linux 7.3, Cubic, packets of 1,500 bytes.

Unless a table says otherwise: 24 nodes in six JVMs, 120,000 events a second, `everyday.json` with clocks within 10 ms, data in memory, and one run of 45 windows after 25 s, so p99 is the worst window.
Other work shared the 32 cores. Every answer was right in every run.

| Losses | Code | Totals p50 / worst | Pairs | Bytes between regions | Messages a node and second | Load average |
|---|---|---|---|---|---|---|
| none | before | 148 / 157 | 251 / 261 | 79 | 1,476 | 4 |
| 1 in 8,000 | before | 175 / 266 | 265 / 334 | 84 | 1,484 | 15 |
| 1 in 8,000, TLS, no slow start after idle | before | 151 / 819 | 180 / 896 | 82 | 1,478 | 36 |
| 1 in 2,000 | before | 180 / 318 | 282 / 408 | 82 | 1,484 | 19 |
| 1 in 8,000 | spares and probes between nodes | 148 / 327 | 252 / 396 | 100 | 1,530 | 20 to 32 |
| 1 in 2,000 | the same | 151 / 190 | 254 / 355 | 102 | 1,545 | 21 |

In the windows of 819 and 327 ms every region was late at once, some already with their own lane's frontier, so the shared machine is the likely cause.
Subscribers still polled far owners here, unguarded. At 1 in 2,000, the latest hub was 67 ms behind its usual time in the median window before, and 2 ms after.

Two things were unexpected:

- **One late hub costs subscribers only about 30 ms,** since the next hub's finals take over. Two must be late for more. In a large cluster all three would be.
- **Slow start after idle cost pairs 75 ms without any loss.** Linux cuts an idle connection back to ten packets a round trip, and a window's results are a burst.

With finals pushed through mirrors, and all hops guarded:

| Losses | Kernel | Totals p50 / worst | Pairs | Bytes between regions | Most connections of a node | Load average |
|---|---|---|---|---|---|---|
| 1 in 8,000 | defaults | 153 / 197 | 181 / 227 | 116, of which copies 24 | 76 | 30 |
| 1 in 8,000 | no slow start after idle | 154 / 202 | 182 / 237 | 115 | 44 | 68 |
| none | defaults | 165 / 2,448 | 198 / 2,623 | 170, of which copies 29 | 88 | 69 |

**So the aim of 30 ms is not shown on real TCP.** The run without losses stalled on the shared machine, with 23 takeovers, and the worst windows of the others are 40 and 45 ms
above the quiet run at the top. Two of 45 windows in each were over 30 ms above their median. It needs a machine of its own. Spares also cured the pairs' slow start, as they share a burst.

The simulator loses one message in 2,000 (`simulate --calm --nodes 48 --fault PACKET_LOSS --for 20`). The worst of about 40 windows, above the calm:

| | Totals, ms | Pairs |
|---|---|---|
| Before, on 24 nodes, seeds 1 and 2 | 205, 182 | 210, 220 |
| Guarded up to the step at 70 ms | 0, 1 | 224, 335 |
| Up to 110 ms, for which clocks of 100 ms wait | 4, 0 | 28, 1 |
| The same with `--clocks EVERYDAY`, seeds 1 to 3 | 0, 1, 62 | 19, 10, 62 |

The 62 ms were not traced. Feeds still turn to stand-ins about 20 times a second there, for losses between windows' ends.

**The next cause** is a lack of processor time: in the late windows that remain, mostly several hubs were late together. Collections took 5 to 7 ms, and at most 30.
One came before the totals were due in only one of the four windows that were over 30 ms late. Syncs were not measured, as the data was in memory.

On a quiet machine with 48 nodes, three alternating runs later put the cost of that loss at 5 to 21 ms of the slowest totals, run by run ([the figures](earlier-benchmarks.md#idle-work-and-lost-packets)).

## Which links need it

| Hop | Guard |
|---|---|
| Leader to each follower | At a window's end and 25, 40 and 70 ms later, and on small grids up to 110 ms, with the notice of the leader's sync. To copy the entry as it leaves would double the copies, and gain one sync's time |
| The second holder's notice to a feeding follower; the acknowledgements of the leader's quickest quorum | Yes. They are tiny. The notice to spare is not guarded |
| Both hops of the feeds | Yes, unless the feed is catching up, or its reader has no partitions. In a hub they are near |
| Owner to mirror | Yes, but for the owner that stands by |
| Node to subscriber | A probe: a repeated `IMPAIRED` frame, or a comment line. So it works for a browser too. A far subscriber still loses a round trip |

## Options

| Option | Verdict |
|---|---|
| **Copy what is unacknowledged when a final waits** | Chosen for links with a measured round trip over 10 ms. The least that can do without decoding is a round trip and the 70 ms of early steps, about 24% of a second. Measured: 18 bytes an event, or 23% |
| **Probe after 3 to 6 ms without an acknowledgement** | Chosen for near links. About 10 probes a node and second, most for acknowledgements that were only delayed. Copies would add a message to every feed at each awaited step |
| Copy everything | Not built. 158 bytes, and twice the messages on far links |
| Copy from two round trips before a window's end | Not built. By the same sum it is about 45% more bytes, a copy for each message, and the transport must know the time |
| One spare for each link | Not enough. A burst is about 25 KB, and an idle connection lets out 14. The newest bytes, which matter most, would wait a round trip. So a spare gets what `TCP_INFO` says will leave at once, and a link takes up to eight |
| Parity beside one connection | Not built. TCP hides the packets behind the hole, so there is nothing to decode with |
| UDP or QUIC | Not built. QUIC too repairs in a round trip. Datagrams need another port, and encryption of their own |
| `TCP_RTO_MIN_US` | Not built. It needs Linux 6.15, and a timeout that fires on a delayed acknowledgement shrinks the window |

Copies are ranges of the connection's byte stream, and not messages. So messages need no numbers, and no protocol can see a new order, a repeat or a gap.

**A wrong guess:** at first a link dialled spares half a second after its first use. On a starved machine, feeds turned to stand-ins in other regions, and the busiest
node went from 23 connections to 198, each with a TLS handshake. Now a link must have been in use at every window for 5 s.

**A test that passed for the wrong reason.** `LostPacketTest` sent 40 KB past a stalled connection, but gave its one spare room for 28. The rest came five seconds later,
when the idle connection closed, or never if the receiver closed first. The spare now has room, and the connection must still be open.

## Limits

- Near peers are [now probed only after a loss](fleet-tail.md#the-options).
- A loss on both the connection and its spare costs a round trip. Losses here are independent, and bursts would hit both more often.
- With the kernel's defaults and 1,500 bytes a packet, eight spares carry 115 KB. That is a lane of about 20,000 events a second. Beyond it, turn slow start after idle off.
- A link copies at most 1 MB a second, and nothing while more than that is under way. With windows of 250 ms or less, a final always waits, so all within that limit is copied.
- Nor does it copy while its round trip is over 100 ms above the shortest. Behind a queue of a second every byte is unacknowledged at some window's end, so copies would double
  the traffic of an overloaded network. That follows from the rule, and was not measured.
- Pairs that wait beyond those steps, for wide stamps, are not guarded. Nor are receipts and provisional results.
- The simulator has one packet to a message, copies on near links too, and no congestion window.
