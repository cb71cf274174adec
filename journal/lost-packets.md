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

## Which links need it

| Hop | Guard |
|---|---|
| Leader to each follower | Once for each awaited step, with the notice of the leader's sync. To copy the entry as it leaves would double the copies, and gain one sync's time |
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

## Limits

- A loss on both the connection and its spare costs a round trip. Losses here are independent, and bursts would hit both more often.
- With the kernel's defaults and 1,500 bytes a packet, eight spares carry 115 KB. That is a lane of about 20,000 events a second. Beyond it, turn slow start after idle off.
- A link copies at most 1 MB a second, and nothing while more than that is under way. With windows of 250 ms or less, a final always waits, so all within that limit is copied.
- Pairs that wait beyond the last early step, for wide stamps, are not guarded. Nor are receipts and provisional results.
- The simulator has one packet to a message, copies on near links too, and no congestion window.
