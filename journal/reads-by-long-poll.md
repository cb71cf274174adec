# Reads and subscriptions are long polls

**The problem.** A subscriber must get each final exactly once, soon after its window closes, while
owners die, pause, lag or are cut off, and a stuck subscriber must harm nobody. A cut-off owner is the
hard case: it is up and answers at once, but never has the final.

**Options.** Only the last was built.

- *Owners push.* Each owner keeps a queue and a position for each subscriber; those need bounds, and a
  change of owner needs a hand-over. Silence still has to be told from an idle partition.
- *Always ask all three.* No delay when one fails, at three times the result traffic.
- *A chain of long polls, hedged.* The reader keeps the position, and says it in each ask. The next ask
  leaves as an answer arrives, so it is waiting at the owner long before the window closes, and the
  final travels one way only, as a push would.

**The choice.** The chain. HTTP, the Java client and the simulator share it (`query.Subscription`).

A fixed time-out can't hedge it, because a healthy ask waits for most of a window. Instead each chain
learns when finals usually arrive, on its own monotonic clock (down at once, up by a sixteenth), and asks
a second owner 250 ms after that. An owner that loses such a race is passed over, and is tried again
only beside a trusted one, so trying it costs traffic but no time.

Measured in simulated time with `HedgedReadsTest`'s set-up: six regions, one partition, pretend owners that
finalize 100 ms after a window's end; 35 windows, with the nearest owner in trouble for 20 s.

| nearest owner | usual delay | during the trouble | worst window | asks that arrived | blocks sent |
|---|---|---|---|---|---|
| killed | 142 ms | 152 ms | 492 ms | 38 | 36 |
| paused | 142 ms | 152 ms | 492 ms | 43 | 39 |
| cut off | 142 ms | 152 ms | 492 ms | 38 | 37 |
| lagging by 10 s | 142 ms | 152 ms | 492 ms | 43 | 36 |
| says "unavailable" | 142 ms | 152 ms | 154 ms | 91 | 37 |

Without trouble, it is one ask and one block for each window. A stall of 600 s cost 855 small asks, and
669 blocks were sent for that run's 663 windows.

**The price.** One window in each silent failure is 350 ms late. A single read that finds a provisional
result asks a second owner before it replies, since the first may be cut off; that costs a round trip to
another region. With windows shorter than a round trip, finals come in bunches. Provisional results are
not hedged on timing: any other owner would win by answering an unknown token at once.

**Later.** On real networks the late window was not rare, so a second owner now stands by for every
final, at twice the result traffic. [distance.md](distance.md) has the figures; those above are from before.

The chain is still there, but its answers are now [shared and pushed](pushed-subscriptions.md).
