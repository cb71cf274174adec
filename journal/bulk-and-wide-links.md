# Bulk, and links that need several connections

## The problem

On 18 real machines at 2 million events a second, 21 windows took 1 to 3.6 s while owners caught up, each in one region only. None of eight snapshots finished.
Two nodes had one connection, and it was first in, first out. So a final waited behind megabytes of snapshot.

That connection also carries no more than its send buffer in a round trip, and Linux stops the buffer at 4 MiB. The copies got 1.9 to 2.4 MB for each round trip, which is 13 MB a second at 144 ms, and their partitions grew as fast.
At 10 million events a second the live load alone was too much: totals took 9 s with the usual buffers, and 0.5 s with 64 MiB.

`bench/lossy/recovery.py` shows both on three cores, with load and buffers scaled down together.

## The options

Only the chosen ones were built.

| For bulk | Verdict |
|---|---|
| A second queue on the same connection | What is already in the socket can't be overtaken, and that is a whole buffer when the copy is quick |
| Connections of its own, unpaced | Cubic fills the queue of any slow router, and live packets wait there |
| A fixed rate | Too low for a hub's link, or too high for a tunnel |
| Ping on the live connections | It also measures the peer's loop. A node that has just started is late by itself, and its copy would crawl |
| **Connections of its own, under one budget that goes by TCP's round trips** | Chosen |

| For a full link | Verdict |
|---|---|
| Advise larger buffers | Not every operator may set them, and a program can't exceed the machine's limit. `status` does advise it, if all else fails |
| Always several connections | 400 nodes would need several times their sockets, and each idle one starts slowly |
| A connection for each feed or lane | One hot feed is still held to one buffer, and order between topics would change |
| **One ordered stream, cut into pieces and dealt over further connections only while it needs them** | Chosen |

## How it works

Both use one mechanism. A `StripedWriter` cuts a stream of frames into numbered pieces, and deals them over up to 16 *stripes*. A stripe is dialled and greeted like a [spare](lost-packets.md), so it has TLS and ends with its main connection.
It gets only what its congestion window and its buffer let out at once, since a piece that waited there would hold up all later ones.

**Live.** A far connection widens when half of a send buffer is on its way, or when messages have waited for two seconds. It sends a switch, and the reader follows the switches, so order is kept.
A link that needs nothing costs one comparison for each flush. If a stripe breaks, so does the main connection, and the reader has a prefix, as with TCP alone.

**Bulk** has stripes of its own. One that breaks loses some bulk. If that leaves a gap and no more bulk follows within 5 s, the reader ends the main connection too. If none can be dialled for 1.5 s, the main connection takes what would not wait on it.
The budget begins at 32 MB a second, and stays between a quarter of one and 256. It rises by an eighth each 100 ms, and falls when round trips are 25 ms longer than their shortest, both on a stripe and on some live connection.
Live connections alone would not do, since their round trips include delayed acknowledgements.

**Mirrors.** A node that is catching up refuses follows, and its readers take the next mirror for 5 s. That was added later, and has a test but no figure of its own.

## Figures

`bench/lossy/recovery.py`, on three cores of a machine whose other cores were compiling and simulating, with a load average of 40 to 220. Each row is one run, and they were not alternated. Every answer was right.
"Before" is the commit "Let a message be sent as bulk". "After" has the old catch-up, with its snapshots sent as bulk, and the old back-pressure.

| Arm | | Windows over 1 s | Slowest, ms | The restarted owner was ready after |
|---|---|---|---|---|
| `narrow` | Before | 19 of 68 | 2,889 | never |
| | After | **0** | 649 | 15 s |
| | After, on a busier machine | 1 | 1,171 | 23 s |
| | After, with the new catch-up, on as busy a machine | 1 | 1,419 | 28 s |
| `wide`, its control | After | 0 | 403 | 9 s |
| `calm`, its other control | After, while a build ran on the same cores | 18 | 2,132 | |
| | After, again | 0 | 932 | |
| `shaped` | Before | 0 | 748 | 17 s |
| | After, at a load average of 200 | 0 | 691 | 27 s |
| `flood` | Before | 63 of 64 | never | |
| | After | 25 | 6,140 | |
| | After, again | 7 | 1,277 | |
| `flood-wide`, its control | After | 6 | 1,709 | |

In `flood` the links now carry the whole load, where 21% of it was never saved before. Its control was as late as its second run, so the three cores were a limit too.
We expected `shaped` to show what pacing gains, and it did not: the old copy did no harm there either, and ended sooner. So the budget's gain rests on `BulkRateTest`'s model of a router, and it may cost a copy some time.
The gain of widening alone is the row of `flood`, which has no bulk. `narrow` has both changes. Neither 400 nodes nor real machines were measured.

## What is left

- The budget sees the sender's paths. Many sources that copy to one node each back off by themselves, and don't share a number.
- What goes on a stripe gets no copy on a spare, so a lost packet there costs a round trip. A link with over 1 MB on its way had no copies before either.
- A link widens a second or two after its load jumps, and new stripes begin with TCP's slow start.
- The simulator gives bulk eight windows and the bandwidth that live messages leave. It does not widen live links, so `--link-window` is their whole window.
