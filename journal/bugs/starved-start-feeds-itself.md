# A start that is short of cores feeds itself with dead connections

**Found by** an independent tester of limits, who could never start 400 nodes on eight cores.

**How it showed.** No node became ready, while the kernel's queues of connections that nobody had accepted grew for as long as it ran.

**Cause.** The kernel takes a dial at once, however busy the peer is. The caller gave up after 5 s without a greeting, and dialled again. The dial that it had given up stayed in the queue,
and still cost the peer a handshake. Once that queue was 5 s long, every handshake was with a caller that had gone. These 5 s ignored `pace`, as did those after which a silent connection is replaced.
And each hello built a whole `Cluster`, only to look one name up.

**Fix.** Both waits follow `pace`. After a dial that was taken and not answered, the next gets twice as long, and later ones four times. The cluster file makes no new `Cluster` if no node was added.

`up --wan` on three cores, in four processes, at the `pace` of 10 that it chooses. One run each, beside other work on other cores:

| 288 nodes | Ready | Most dials waiting, in samples 30 s apart | Dials in the first 120 s |
|---|---|---|---|
| Before | None after 168 s | 84,000, and growing | 221,000 |
| After | All after 119 s | 13,500 | 95,000 |

240 nodes were ready after 72 s even before. 400 nodes on those three cores are still not ready after four minutes, but the queues stop growing, at 90,000: at a start, each node dials about half of all others.

**Cost.** Behind a proxy that takes connections and passes nothing on, a link may come back 20 s times `pace` after the proxy is mended, instead of 5 s.

**Test.** `BusyPeerTest`.

## A second reading

Three real nodes, each behind a proxy, on crowded cores, one run each. The table gives the seconds from the end of a fault until all three had finals again. A stuck proxy dropped all bytes of its old connections and of those made meanwhile, and closed none.

| Fault | `pace=1` | `pace=4` | 0.4.0, `pace=4` |
|---|---|---|---|
| A node is paused for 30 s | 0.3 | 0.5 | 0.3 |
| The same, and then killed and started | 2.2 | 4.6 | 2.3 |
| A node is cut off for 30 s by `fault cut` | 0.3 | 0.5 | 0.3 |
| Proxies are stuck for 3 s | 2.3 | 17.7 | 2.8 |
| Proxies are stuck for 27 s, or 90 s at `pace=4` | 16.7 | 74.9 | 6.2 |

So only stuck proxies cost more, but that cost grows with `pace`: at 10 it may be 200 s.
