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
Live connections alone would not do, since their round trips include delayed acknowledgements. [It later proved too jumpy](quick-restarts.md#changes).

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

## A second reading

**It found that no client of 0.3.0 could connect** to a cluster with the default settings. The directory carried `copy_mb_per_s = auto`, where that client takes only a number. The directory now leaves the default out (`ClusterDirectoryTest`), and 0.3.0's `send` works again.
No test runs an older client's own code, so a new kind of value for any old setting would do the same unnoticed.

No message was lost unnoticed, or came out of order. `StripesTest` now has stripes that swallow a piece. These runs had real processes, on three cores of a machine with a load average of about 140, and no answer was wrong.

| Run | Result |
|---|---|
| 12 nodes with TLS, offered five times what they could take, with a kill and a restart | Both victims became whole. Five verdicts of `starved`, and none of `slow-link`. Most events got no receipt. Four peers' connections ended with an `SSLProtocolException`, whose cause we did not find |
| 6 nodes. One sends 300 ms late, and later five do | The one stepped aside once, and came back. None of the five did. 1,515 events were refused as `unavailable`, and all were saved in the end |
| 18 nodes with TLS in one busy process. One sends 300 ms late, and later 17 do | No verdict of `slow-link`, not even for the one. One node was `sluggish` for 3 s |
| 48 nodes at 1,000 events a second, with no fault | 48 connections for each node, where 0.3.0 had 49 |

These were only read.

- A path that acknowledges and drops all of a near peer's only stripe of bulk leaves no gap. Copies then wait until the reader closes that stripe as idle, after about a minute, and the sender learns of it.
- Answers of 8 MB are not charged to their receiver. It asks for them only with a budget of over 530 MB, for at most four archives and each of its lanes.
- A stand-in that only listens counts as catching up, so it mirrors nothing for up to 75 s. If all mirrors of a hub do, their readers ask the far owners.

## What is left

- The budget sees the sender's paths. Many sources that copy to one node each back off by themselves, and don't share a number.
- What goes on a stripe gets no copy on a spare, so a lost packet there costs a round trip. A link with over 1 MB on its way had no copies before either.
- A link widens a second or two after its load jumps, and new stripes begin with TCP's slow start.
- The simulator gives bulk eight windows and the bandwidth that live messages leave. It does not widen live links, so `--link-window` is their whole window.
