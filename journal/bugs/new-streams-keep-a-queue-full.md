# After an overload, new streams kept a relay's network queue full

**How it showed.** 30 s after the faults had ended, one of nine nodes was still not ready, and finals had stood still for 26 s of them. No answer was wrong.

**Found by.** The simulator, seed 920104, at commits 9fd957e0 and e04d0be2.

**Cause.** A flood left the network cards of two slowed relays 7 s behind. Behind such a queue every stream is late, so owners kept trying other relays, relays read the lanes again for them, and asked holder after holder.
Credit bounds one stream, but each new stream began with a full window of up to 8 MB, and what a closed one had on the way still came. At the worst node three quarters of the lanes' bytes that arrived
were for streams that it had closed. So the queues hardly shrank, and three lanes that those two nodes held had no lasting leader. [The own delay](../own-delay.md) is measured through the same queue, and came too late.

**Fix.** A stream's window starts at 512 KB and grows by what arrives, as in TCP's slow start (`StreamReceiver.windowBytes`).

We ran that seed's settings and faults at 9fd957e0, with other draws for the network and the disks:

| | Runs | Seconds from healing until all are ready | GB sent |
|---|---|---|---|
| As it was | 3 | 23, 25, over 30 | 4.3 to 6.6 |
| Stand-ins are asked less often while a backlog comes | 3 | 25, 26, over 30 | 3.5 to 6.0 |
| A small window until the first message | 4 | 15 to 18 | 2.8 to 3.9 |
| **A window that grows by what arrives** | 4 | 9 to 10 | 1.7 to 2.2 |

**Test.** `FeedRoutingTest.aStreamThatHasNotBeenHeardPutsLittleOnTheWay`.

**Cost.** A new stream with a backlog of over 512 KB takes up to four round trips more to reach its full speed. Until 8 MB have come, a stream's credit may be renewed more often.

Stand-ins are still asked as often as before. Each only costs less.
