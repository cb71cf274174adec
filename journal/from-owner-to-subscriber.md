# From an owner to a subscriber

**The problem.** [On real machines](where-the-time-goes.md) a subscriber had a window's totals 19 to 38 ms after the last owner of its region, for a limit of 1.

## The trace

A scratch build noted the time at each step. It ran 18 nodes with TLS and `--wan` on 32 idle cores, with 300,000 events a second spread evenly over a million keys. So a subscriber got 450 kB for each window.
Its subscribers also summed their finals as those of `bench --part` do. The cells are for each window's last block in the three hubs: the range of the medians of three runs, in ms.

| Step | Before | Sums on another thread |
|---|---|---|
| The totals are final, until this reader's turn. The first reader's turn encodes all keys | 2.8 to 7.1 | 2.8 to 7.5 |
| Its share is cut out | 0.2 to 1.3 | 0.2 to 1.2 |
| To the node's loop | 0.7 to 3.0 | 0.5 to 2.2 |
| TLS, the socket and the client's decoding | 2.4 to 3.6 | 2.0 to 2.8 |
| In the client, until the window is complete | 0.7 to 1.6 | 0.3 to 0.7 |
| **From the last owner to the subscriber** | **10.0 to 14.6** | **8.3 to 12.6** |
| The reader's thread spent on sums, for all of a window's blocks | 2.8 to 3.5 | 0.1 to 0.2 |
| Totals at the last subscriber, run by run | 223.9, 216.7, 216.0 | 214.4, 213.5, 215.9 |
| Their slowest window | 234.5, 226.7, 224.6 | 224.3, 224.0, 228.5 |

The first run had the busiest host. Every answer was right.

## What it shows

- **About 2 ms were the benchmark's own.** A part parsed and hashed each block on its client's thread, before it took the next. It now does that on another thread, as a run on one machine always did.
  This changes the measurement, and not the product: figures from separate machines before it are about that much too long, and probably more on noisy ones. A program that reads its results on the client's thread pays the same.
- **The largest part is the owner's.** It encodes all keys once, and then cuts out a share for each reader in turn. A real node's profile gives about 2 ms a partition for the first, and 2.5 for all of the second.
- **No subscriber waits for a slow owner nearby.** It follows two hubs. In a quarter of one real run's windows, Singapore's had its totals over 0.8 s before the last owner there.
- The rest of the 19 to 38 ms is not explained. In the best tenth of real windows the way took 14 to 18 ms where no far hub won. We take the remainder for three wake-ups on stolen cores.

## What stands in the way

Encoding could begin before the window is final, and be repeated only for keys that changed since. That would gain at most 2 to 3 ms of about 200, for a second way to make a result. It was not built.

## A second reading

**Nothing found** in the sums on another thread. They are the same sums, over bytes that the client has copied and never reuses. Both of their readers wait for all blocks, and one that can't be read fails the run.
A window is still timed when the client says that it is complete, after its last block has been handed over. What is no longer timed is reading the results in those blocks. `RealRunTest.partsMergeIntoTheSameReport` passed on real processes.

**Only read:** the blocks that wait for their sums have no limit, so a part with no core to spare may run out of memory, where it would have shown late windows.
