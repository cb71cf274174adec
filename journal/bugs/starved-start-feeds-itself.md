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

**Cost.** Behind a proxy that takes connections and passes nothing on, a link may come back 20 s after the proxy is mended, instead of 5.

**Test.** `BusyPeerTest`.
