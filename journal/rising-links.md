# A far link whose load rises

**The problem.** On 18 real machines the load rose from 2 to 5 million events a second. For the next 25 s, about every second window reached some far hub 200 to 500 ms late.
All homes had synced within 60 ms, no collection took over 50, and cores were idle. In the steady seconds afterwards it was rare. So we suspected TCP.

A failure makes the same rise at once: a hub that loses a holder reads that holder's lanes over links that were quiet.

## The rig

Two transports, without engines or TLS, on real TCP through `bench/lossy/forward.c`, which a scratch copy taught to drop one packet at given seconds. One sends an entry every 22 ms, and the other answers each.
`tcp_slow_start_after_idle` was 0. Cells are the longest delay of a message beyond distance, in ms, for each run.

| Case | Packets | Round trip | MB a second | Lost packets |
|---|---|---|---|---|
| Quiet, then busy | 60,000 bytes, as on those machines | 165 ms | 0.1 to 7.5 at once | none |
| The same, small packets | 1,500 | 165 | 0.1 to 4 at once | none |
| A rise with losses | 60,000 | 229 | 4.3 to 11 in 10 s | one before, three during it |
| A step after a loss | 1,500 | 165 | 2 to 5 in 1 s | one before |

| | Quiet, then busy | The same, small packets | A rise with losses | A step after a loss |
|---|---|---|---|---|
| The limit | 0 | about 300, TCP's slow start | 229, one repair | 0 |
| Before | 1,306; 3,090; 3,746 | 356; 420; 488 | 234; 335; 622 | 47; 68; 177 |
| **An open receive window** | **10; 10; 11** | 322; 324; 347 | 287; 441; 569 | 86; 95; 201 |
| **That, and headers counted** (chosen) | not run | 322; 325; 325; 344 | **234; 240; 240; 265** | 36; 50; 83; 135 |
| Widening once 128 KiB wait in the socket, alone | 942; 1,027; 1,052 | 476; 569; 663 | 253; 254; 338 | 177; 199; 208 |
| All three | not run | 303; 305; 323; 324 | 234; 252; 253; 253 | 167; 181; 183; 230 |

Without losses a rise over 10 s cost at most 63 ms, also with stops of up to 30 ms on the path.

## What it was

**The receiver's window.** Linux grows a receive buffer only by what the reader has been seen to take in a round trip, and a quiet link's stays at under 100 KB. With large packets it took seconds to open.
`SO_RCVBUF` is no cure: most systems cap it at 208 KiB, and it ends all further growth. But Linux grows the buffer to hold `SO_RCVLOWAT`, and leaves it so when the mark is put back to 1.
A node does that for each far peer that has been greeted, stripes included. The buffer is a limit and no allocation, and the kernel would grow it further by itself.

**A stripe was filled to the byte, without its headers.** So the last few bytes of a piece lay beyond the congestion window, and waited for an acknowledgement. On a stripe that had been idle that is a whole round trip, and the stream is ordered, so all waited.
Spares had always left room for headers. Stripes now use the same sum. A wide link's usual delay also fell from 11 ms to 3.

## Wrong guesses

- That one loss in a connection's past would make it grow too slowly ever after. Cubic had caught up by the time of the rise, and no message waited over 13 ms.
- That links widen too late. Widening sooner (the commit "Try widening a link as soon as bytes wait in its socket") at first seemed to cure the rise with losses. Counting headers gains the same, and does not make the step worse.
  Thresholds of a quarter and a half of the bytes on their way were no better.

## What is left

- The real run logged no counts of lost packets, so the rig shows causes that fit it, and not that they were its causes. **Neither change has run on separate machines.**
- A lost packet on a link with over 1 MB on its way still costs a round trip, since such a link gets no copies.
- With small packets, the first use of new stripes delayed one second's messages by about a round trip. We did not find out why.
