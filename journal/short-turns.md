# Short turns on the node's loop

**The problem.** At half the peak on 18 real machines, the last lane promised a window's end after 164 ms at the median, and its sync was reported 30 ms later still.
Collections were part of that, but a promise often came long after one had ended: at 262 ms after a pause that ended at 203, at 191 after 82, and at 419 after 259.

A turn of the loop read all sockets, and ran all tasks that this caused, before any timer. After a pause, a turn is as long as the backlog of messages.
And a window's end needs several turns on each node. On a follower, the message, the start of its write, the write's callback, the commit, the feed's alarm and the flush each join the end of the queue.

## Options

| Option | |
|---|---|
| Call each next step directly | It mends one path, and the write's callback would still wait. Not built |
| A second queue for urgent tasks | Each caller must judge what is urgent, and order between the two would be lost. Not built |
| A higher priority for the loop's thread | On loaded hubs it waited for a core for 0.1 to 0.3 of each second. But Java needs a flag for that which warns at each start, and only root may raise a priority. Not built |
| **Peers' messages get the loop for 1 ms at a time** | Chosen. Whatever is due then waits for a slice, and not for the backlog |

`SlicedQueue` is what clients' calls already had. Connections take turns in it, so a small message does not wait for another peer's megabyte.
Gateways' batches are read between the slices. So that a flood of those can't starve peers, a slice grows to the time that the loop spent elsewhere, up to 5 ms. Greetings are read at once, as before.

## Measured

Both builds took turns on the same seeds, with TLS, gateways, `--wan`, and a fifth of the events for one merchant. Times are in ms, as median/slowest. No answer was wrong, lost or doubled.

**With cores to spare it gains nothing, and may cost a few percent of CPU.** 12 nodes on 32 cores, at 1.4 million events a second. Nothing was shed, or refused as `overloaded`.

| | Totals | Pairs | Receipts, p99 | Pairs missed, per million | CPU s per million |
|---|---|---|---|---|---|
| Before | 180/196; 169/191; 171/176 | 202/228; 193/214; 193/207 | 138; 131; 129 | 410; 310; 210 | 8.8; 7.9; 7.5 |
| After | 175/199; 170/190; 170/183 | 199/216; 196/210; 195/206 | 131; 131; 129 | 290; 320; 270 | 8.4; 8.3; 7.7 |

**With a backlog it helps.** Six nodes and their load on four cores of a busy machine, offered 170,000 to 200,000 a second, which was too much for either build. In five of these six runs, some events were shed or got no receipt.
The first run after the change had slices of a fixed 1 ms.

| | The last promise | The last sync | Totals | Pairs |
|---|---|---|---|---|
| Before | 71/263; 81/378; 69/454 | 132/521; 117/410; 108/512 | 712/1,721; 924/1,876; 843/1,358 | 796/2,012; 924/2,028; 930/1,531 |
| After | 29/122; 58/260; 60/545 | 52/173; 110/339; 124/552 | 527/913; 792/1,684; 814/1,601 | 566/1,073; 858/1,673; 939/1,699 |

| | Takeovers | Stamped again | Pairs missed | Refused as `overloaded`, millions | Saved, thousands a second |
|---|---|---|---|---|---|
| Before | 4; 12; 4 | 14%; 14%; 12% | 11%; 25%; 17% | 1.1; 0.7; 1.1 | 254; 103; 129 |
| After | 1; 0; 0 | 9%; 7%; 7% | 10%; 14%; 20% | 1.0; 1.4; 1.1 | 238; 150; 132 |

So needless takeovers and new stamps fell in each pair of runs. Times fell in two pairs, and the third had a worse tail. There a process mostly waits for a core, which no order of tasks can mend.

## What is left

- **It has not run on separate machines,** where the problem was seen. The simulator's loop has no sockets, so it shows neither the problem nor the change.
- One large message, and the decrypting of sockets that are still on the loop, are not cut into slices.
