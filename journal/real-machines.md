# On separate machines

**Problem.** One machine hides three things: what a power cut does to unsynced writes, what TCP does
over long round trips, and a node with only a core or two. So we ran on virtual machines, with the
round trips of `regions.json` put on their network. [journal/runs-on-separate-machines.md](runs-on-separate-machines.md)
has the results and the commands. Their traffic goes through tunnels that run on the machines' own
cores, and their processors differ by up to a factor of two. Every figure is from a single run.

## Finals never resumed after a power cut of all nodes

On 18 one-core nodes, every single fault cost at most 1.5 s. But after all lost power at once, the
cluster stayed at 100% CPU and closed no window until the load had ended. There were two storms.

- **Feeds.** A stream that was silent for 800 ms was opened again. In a catch-up it is silent because
  it waits behind other streams on the same connection. The new stream then waited behind the old
  one's bytes, which were thrown away on arrival. One node sent 3.8 GB, with 150 MB of lanes on its
  disk. Now a stream is reopened only after a gap, or when its server says that it has lost it.
- **Resends.** Each small batch was tried again every 100 ms: 179 million `overloaded` and
  `unavailable` refusals. The client now keeps its backlog to itself ([overload.md](overload.md)).

The first fix alone was not enough (run 3). With both, and Cubic, the same faults at the same times
cost 6.8 s (run 10). The simulation had found neither, and no test on one machine guards the first.

## The tail was BBR

At 100 nodes the best windows took 487 ms, but every second one took 30 to 300 ms longer.

- **Wrong guess: the collector.** G1 paused for 18 ms at the median and 65 at most. With ZGC and a
  touched heap the distribution was the same (run 5).
- **Wrong guess: the machines stall.** A thread on each node that slept 10 ms at a time was never
  more than 30 ms late.
- **Wrong guess: syncs.** On 16 nodes for 40 s, the slowest took 30 ms.
- **The cause.** These kernels use BBR, which paces bursts and, every ten seconds, holds a connection
  to four packets for a round trip. A window waits for thousands of connections, so some are always
  doing that. Nodes now ask for Cubic, or else Reno, on each socket. Windows within 10 ms of the best
  went from 29 of 80 (run 5) to 39 of 44 (run 7, before its fault). Other commits lie between those
  runs, and the generators' machines were switched to Cubic too.

## What is left of the tail

At 400 nodes, 266 of 300 windows were final within 520 ms, but 21 took over 600. In the next run each
node was watched for a minute, in which three windows took over 800 ms. No machine stood still for
60 ms, and no test sync took that long. In the long run the worst collection was 63 ms. But TCP
retransmitted somewhere in nearly every second, and during the long run nodes logged peers that did
not answer, while the test network reported links missing. One lost packet on any of thousands of
streams costs 200 ms or more, and a stand-in is asked only after 350. So we blame the network, but
have not proved it: there were also bursts of retransmissions with no late window.

Losing packets on purpose gave the same tail, and a second owner cured it: [distance.md](distance.md).
In run 12 only two windows took over 520 ms, and in both one node in Frankfurt was late as holder, relay
and owner at once. We used two cores a node because a tunnel took more CPU than the node itself.

## One broken link can stall a restarted cluster

In run 6, two machines were still cut off from one region after a partition had been lifted; that was
the test network's own fault. Finals went on regardless. Then all nodes lost power, and four lanes
never started: a holder that starts waits to hear from *both* others, since its own disk may be old
([replication.md](replication.md)). `/v1/status` named the four. Holders now send by a way round
([broken-links.md](broken-links.md)).

## Every run

`steady.json` throughout. Times are p50 / p99 in ms.

| run | commit | nodes x cores, events/s, seconds | what | outcome |
|---|---|---|---|---|
| 1 | 1fd83d0 | 18 x 1, 60,000, 310 | every fault | Slowest window: power cut of one 1,345, region cut 1,522, one way 739, slow disk 501, wrong clock 554. **No finals after the power cut of all** |
| 2 | 6e376b8 | 18 x 1, 60,000, 100 | power cut of all | **The same**; stopped early |
| 3 | da351d0 | 18 x 1, 60,000, 100 | the same, feeds fixed | A third of the bytes, but **the next final took 90 s** |
| 4 | d5fc88f | 100 x 2, 500,000, 90 | no faults | All right. Totals 519 / 813, pairs 663 / 1,001, receipts 81 / 100 |
| 5 | 9163e92 | 100 x 2, 500,000, 90 | no faults, ZGC | All right. Totals 518 / 812, pairs 669 / 918, receipts 80 / 93 |
| 6 | 9163e92 | 100 x 2, 500,000, 130 | three faults | Power cut of one 780, region cut 1,050. **No finals after the power cut of all**: the broken link |
| 7 | c4d381c | 100 x 2, 500,000, 85 | Cubic; power cut of all | All right. Median window 482; 7,368 at the power cut, and normal 8 s later |
| 8 | c4d381c | 400 x 2, 2,000,000, 310 | no faults | All right. Totals 479 / **827**, pairs 663 / **1,015**, receipts 80 / 88 |
| 9 | c4d381c | 400 x 2, 2,000,000, 120 | two faults | All right. Kill 782, region cut 1,208. Windows stayed near 600 after the cut, with some links still missing |
| 10 | 6c60d75 | 18 x 1, 60,000, 310 | run 1's faults again | All right, and the audit matches. 6,773 at the power cut of all, else at most 1,254 |
| 11 | f8f8e20 | 18 x 1, 60,000, 310 | the same, and a broken link during the power cut of all | All right, and the audit matches. 10,971 at that power cut, else at most 957 |
| 12 | f8f8e20 | 400 x 2, 2,000,000, 310 | no faults | All right. Totals 415 / 469, pairs 660 / 748, receipts 82 / **101** |
| 13 | f8f8e20 | 400 x 2, 2,000,000, 70 | two faults | All right. Kill 431, region cut 1,185 |

Runs 1, 3 and 6 also report wrong, lost and doubled events. They left 67,000 to 440,000 copies without
a receipt unresolved, and `bench` can't judge a window that has such a copy, so those runs prove
nothing about the answers either way.
