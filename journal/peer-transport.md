# The transport between nodes

**Problem.** The engine asks only for messages that may be lost. But 400 nodes allow 100 connections
each, and TCP, left alone, retries ever more slowly during a partition and so outlasts it.

**Choice.** One connection to a pair, dialed on demand and closed after 10 idle seconds. A turn's
messages to one peer go in one system call. Nothing is resent; the protocols above do that.

**Dead connections.** Two ways were open. Heartbeats are portable, but cost messages on every link,
and a busy loop looks dead, so overload would close connections and make itself worse. Linux's
`TCP_USER_TIMEOUT` lets the kernel decide from acknowledgements. We took that, at 2 s, and give a
dial less time than TCP's first retry. Measured with three TLS nodes in network namespaces, and one
bridge port dropping everything:

| cut for | reported unreachable after | connected again after the heal |
|---|---|---|
| 8 s | 2.7 to 2.9 s | 0.13 to 0.50 s |
| 20 s | 2.7 to 2.8 s | 0.22 to 0.27 s |

**Cost.** With the engine replaced by a sender of 200-byte messages, 400 nodes in 16 processes sent
1,290 a second each for 4.4 cores of user time and 13.2 of system time: 34 microseconds a message,
three quarters of it in the kernel. With `--wan` it was 32. The machine was busy with other work,
and these are single runs. The starting notes say 7 (not our own figure). Either way, the saving is
in sending fewer messages, not in this code.

**Who stops when settings differ.** "The newcomer stops" fails when the misconfigured node happens
to start first: it would turn away every good one. So a node counts as settled once most of seven
nodes, itself and the next six, agree with it, and only an unsettled node stops. The first round comes
before the disk is opened, or a new disk would record the wrong settings. In a cluster of two,
neither settles: both log the difference and wait.

**A new address.** Dialing everyone at each start would be 160,000 connections at 400 nodes. A hello
says where its sender thought the other was; only a node that finds itself misplaced greets everyone.

**TLS.** The JDK's own, so there is no further native library. `bench` on `steady.json` with
`--nodes 6 --rate 300000 --seconds 28`, alternately, gave 18.0 and 18.5 CPU s per million events
without it, and 20.9 and 18.2 with `--secure`. The machine's load average was 50 to 100 on 32 cores,
so this shows only that the cost is small beside that noise.
