# The node's loop as the limit

One thread runs a node's protocols, and also encrypted, wrote, read and decrypted all of its connections. **A loop that is nearly full now hands its busiest connections to other threads.**

## The problem

On 18 machines of 8 cores with TLS, at 2 million events a second, a hub node's loop took 0.42 to 0.66 of a core, and each owner's thread 0.1 to 0.2.
On 36 machines at 8.5 million, the hubs' loops took 0.66 to 0.71, with 0.2 to 0.4 stolen on top. So they were full, while over half of each machine was idle.

| Share of a hub node's loop, by its profile | 2 million | 8.5 million |
|---|---|---|
| Encrypting and writing to peers | 20% | 20% |
| Reading and decrypting, gateways' bytes included | 17% | 20% |
| Judging events and writing entries | 13% | 14% |
| The rest: replication, feeds, frames, timers, waking other threads | 50% | 46% |

**A wrong guess:** that ingest was the largest part, as it is on six nodes without TLS. A hub node takes in an eighteenth of the events, but follows, relays and owns a third of them each.

## Options

| Option | |
|---|---|
| Judge and encode batches on other threads | It gains at most 14%, and stamps and frontiers would have to cross threads. Not built |
| All connections on other threads, always | Each message would cost two more wake-ups in calm too, and on shared machines a wake-up can take milliseconds. Not built |
| Only stripes on other threads | The accepting end must still move its socket, and every byte would be copied once more to be put in order. Not built |
| **Move a heavy connection while the loop is busy** | Chosen. In calm nothing changes |

`SocketThreads` looks once a second. If the loop took over 0.6 of a core, each connection that carried 1 MB goes to the least loaded of the socket threads, of which there is one for every four cores.
It comes back after 10 s with under half of that traffic. Frames are still checked and read on the loop, so no protocol knows of the move.

Netty runs a call on the thread that had the channel when it was made. So `PeerSocket` holds calls back during a move. It also keeps its own mark of having closed,
since another thread closes later than it is asked to, and may see the end before the loop has had the last bytes.

## Measured

Six nodes with TLS and `--wan` on 32 cores were offered 5 million events a second, and saved 3.0 million. Other tenants took two cores on average. Every answer was right.
The socket threads took 1.25 cores, and the loops 2.97, the busiest 0.64. So **about 30% of that work had left the loops.**
The control without socket threads ran out of time in its check, and gave no figures. So a gain in throughput or in waits is not shown, and it has not run on separate machines.

## What is left

- Gateways' and clients' connections stay on the loop. Theirs are small messages, for which a hand-over costs about as much as the system call.
- With all of it moved, the profile leaves about 60% on the loop. Ingest is then the largest part.

## A second reading

It found two races in the move, both by reading Netty's order of tasks. Each has a test in `SocketThreadsTest` that failed before.

| Race | Effect | Fix |
|---|---|---|
| A connection broke just as it began to move. Netty then takes the pipeline apart without `channelInactive` | The link kept the dead connection and never dialled again. What it sent was dropped until the peer dialled | A move that can't register the channel ends the connection itself |
| After 16 writes, Netty leaves the rest of a backlog to a task, which queues itself again. One extra turn did not outlast that | The old thread wrote while the new one had the channel. The test saw 1,024 such buffers. Spoilt bytes would fail a checksum and close the connection | During a move, Netty writes until the socket is full |

A scratch build moved every greeted connection at random, with a draw every 20 ms. It ran `bench --secure` on six processes for 70 s, with two kills, a pause, a cut and Netty's leak detector.
Each of two runs made over 30,000 moves: one before the fixes at 10,000 events a second, and one after them at 40,000 with `--wan`. Neither had a wrong, lost or doubled event, a malformed frame or a reported leak.
So the runs did not show either race. The second run was more than its five cores could do at first, and 11 of 60 totals took over a second.

**Not tried:** a change of certificates during a move (it touches only new connections), Java's own sockets in place of epoll, and separate machines.

## A third reading

It found no fault in those two fixes, and mended two more. Each has a test that failed before.

- **A closing channel seemed to hold 1 GB.** Netty drops a channel's queue while it is still active, so asking in another order would not have helped. The loop now reads the queue's own size.
- **The `SSLProtocolException` of starved nodes needs no race.** In Java 25, "Unexpected exception" wraps an alert in plain text that comes after the keys have changed. A dialer sends one if it gives up, after 5 s, before it has read the answer to its hello.
  A test with only those steps logged the very same line. The connection was over anyway, but the node counted a malformed message. It now closes quietly.

Six nodes and 24 gateways then ran `bench --secure` on four cores. Two nodes were killed, and each new process was stopped for half of the time, and once for some seconds when it had begun to listen.
One run before this change and one after it had no such exception and no wrong answer, so they don't tell the two apart.
**A slow first answer remains.** Those nodes listened 21 to 29 s after their starts, and answered a probe after 27 to 33 s. So most of that time passes before the first connection.

### A second reading of those two fixes

**Nothing found.** The queue's size is a volatile field, and the queue is read once. A goodbye is looked for only at the start of a record, and before the handshake has ended, where a plain alert could already end the connection.
Twelve nodes with TLS, on crowded cores, logged no `SSLProtocolException` through a pause, slow links, a kill and a cut, and every answer was right. That run is not known to have met either case.
