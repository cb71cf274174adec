# The Java client on Netty

**Problem.** The client had its own selector loop, timers, frame reader and a hand-driven `SSLEngine`, while the server used Netty for the same
jobs. No test showed that it refused a certificate for another host. Its only advantage was to need no library but hash4j.

**Measurement.** `./tidemark bench workloads/steady.json --nodes 6 --rate 500000 --seconds 24`, without and with `--secure`, on a virtual
machine with 32 cores that ran nothing else. The commit "Put the Java client on Netty, and test a certificate for the wrong host" and its parent
ran alternately, four times each. The table gives medians, with ranges in brackets. The CPU time is that of the whole generator, which also
makes the events and reads the finals through six clients.

| | own loop | Netty | own loop, TLS | Netty, TLS |
|---|---|---|---|---|
| generator's CPU, µs per event | 1.23 (1.10 to 1.52) | 1.23 (1.10 to 1.46) | 1.34 (1.22 to 1.48) | 1.39 (1.32 to 1.70) |
| the same, as a share of the nodes' CPU | 0.209 (0.189 to 0.214) | 0.217 (0.216 to 0.222) | 0.207 (0.205 to 0.211) | 0.233 (0.226 to 0.240) |
| receipt, p50 in ms | 13.5 (13.3 to 15.3) | 13.6 (13.3 to 14.3) | 14.0 (13.6 to 14.7) | 13.8 (13.7 to 14.4) |
| receipt, p99 in ms | 25.4 (24.6 to 79.4) | 25.3 (24.8 to 32.3) | 26.9 (25.2 to 36.0) | 25.8 (25.5 to 28.3) |
| totals final, p50 in ms | 76.4 (76.1 to 83.4) | 76.0 (75.2 to 78.8) | 78.7 (76.7 to 82.6) | 78.2 (76.7 to 79.6) |

Other guests of the host slowed some runs, and they slowed nodes and generator alike. The share removes that noise, and shows a cost that the first
row hides: the generator needs about 4% more CPU on Netty, and about 12% more with TLS. That is at most 2% of the CPU of nodes and generator together.
We did not profile it. Receipt times are the same.

**Choice.** Netty. The client lost 181 of its 2,327 lines, and they were the ones that are hardest to get right. The price is the CPU above, and
2.6 MB of jars.

- **Java's own sockets, not epoll.** A library should bring no native code into another program. We did not measure epoll.
- **One event loop, without a group.** A group's shutdown starts Netty's global thread, which is no daemon.
- **Netty is not shaded.** Kafka Connect gives each plugin its own class loader. We ran the finals' connector once in a worker that had Netty only in its
  `plugin.path`. `ConnectorsTest` puts the connectors on the class path, so it does not test the packaging. A program that embeds the client must use
  Netty 4.2.
- **Unsent bytes now wait in direct memory,** and no longer on the heap. The limit is still 16 MiB for each connection.

`NodeConnectionTest` plays a node whose trusted certificate names another host. It fails if the check of the name is taken out.
