# A cache for starts

**The problem.** On real machines a restarted node needed 3 to 11 s before it answered a probe, and then ran cold code under the full load. It loads about 10,000 classes from a hundred jars.
A cache for those had been [left out twice](starting-nodes.md), since it fits only one JVM and one path.

## The options

| Option | Verdict |
|---|---|
| Ship a cache in the release | It fits no other build of Java |
| The node records one as it runs | The JVM writes it only at an orderly exit, which takes seconds. A node that was killed is the one that needs it |
| The first start trains in the background | Not built. It would take cores and a gigabyte from a node that is catching up, and can't write to a read-only install |
| **Train when installing,** with `tidemark cache` | Chosen. The package, the image and a checkout's build run it, and an update of Java triggers the package's |

The training runs three nodes and a gateway with TLS in one JVM, for three windows. Load and subscribers stay in another, so that their code is not saved. It takes 17 s and 44 CPU s on four busy cores, and the cache has 69 MB.

- **Its name has a checksum** of Java's version and modules, and of each jar's path, length and time. So no update is left to the JVM's own check.
- **A file of flags is written last,** after both are synced. A start that finds it finds a whole cache. A lock makes a second trainer wait, and then do nothing.
- **That file has the jars in sorted order.** `lib/*` gives them in the folder's order, which need not be the same on the machine that runs an image.
- **The JVM checks its checksum,** which it does not by default.

## What it gains

A node of three with TLS was killed and started again, in turn with and without the cache. It had little data, and four cores that it shared with the two others. Seconds, run by run:

| | Without | With |
|---|---|---|
| A node answers | 3.6, 3.4, 3.7, 4.6 | 2.3, 2.2, 2.9, 2.3 |
| It is ready | 5.5, 4.9, 4.9, 5.4 | 3.6, 3.5, 4.1, 3.4 |
| A gateway is ready | 2.8, 2.9, 3.0, 3.1 | 1.5, 1.8, 2.0, 2.2 |

Resident memory was 10 to 60 MB less. What it does for cold code is in the table below: 10 to 19% less CPU over the first 20 s, and totals in about two thirds of the time.

Nodes also started from a path with a space, and on Java 17, whose cache has classes only and showed no gain in one start each. They started without the cache, and without a word, when it had 8 kB overwritten in any of three places or was cut short.
They did the same with ZGC, a heap of 40 GB, compact headers, a flight recording, `--add-opens` or `-Xshare:off`. The package's scripts and the image's recipe were not run.

## Where the rest goes

This is from one start's log of classes, in which the node answered after about 2.2 s.

| Step | s | What might remove it |
|---|---|---|
| The launcher, and the JVM that works out the flags | 0.4 | Saving the flags, which depend on the machine's memory and the environment |
| The JVM, and the signature of Bouncy Castle's jar | 0.35 | Keeping that jar from nodes |
| The command line. picocli's classes are too old to be cached | 0.25 | A second parser for two commands |
| Touching the first heap | 0.15, and seconds on memory that a host has yet to give | |
| TLS. Netty sets up all of Bouncy Castle, whose signed classes can't be cached | 0.4 | Keeping that jar from nodes |
| The folder, the engine and the first handshake | 0.6 | Training on a restart too |

**We blamed Netty's reader of keys** for Bouncy Castle, and read keys with the JDK instead. Netty then set it up for something else, and starts took 2.9 and 2.1 s against 2.2 and 2.2. That was dropped.

## Do cold nodes refuse more than 0.4.0's did?

[Two pairs of runs](counting-in-a-stall.md#the-calm-path) had suggested it. `bench/probes/cold-starts` offers 400,000 events a second at once, for 20 s, to six new nodes on seven cores. The three builds ran side by side on one disk, and changed cores in each of six rounds.
The host was busy in the first two. Nothing was shed, and every answer was right.

| Round by round | 0.4.0 | Now, without the cache | With it |
|---|---|---|---|
| Refused, in millions | 1.06, 1.23, 0.36, 0.40, 0.64, 0.36 | 2.97, 1.90, 0.69, 0.23, 1.76, 0.25 | 3.53, 2.21, 0.71, 0.73, 0.73, 0.76 |
| Receipts at p99, s | 11.1, 6.9, 3.1, 3.3, 4.4, 4.3 | 8.9, 7.1, 4.4, 3.1, 5.5, 3.9 | 7.9, 7.3, 4.6, 3.8, 3.5, 4.3 |
| Totals at the median, ms | 873, 718, 193, 230, 262, 327 | 1,531, 760, 264, 183, 342, 188 | 918, 552, 172, 140, 163, 116 |
| Pairs missed, % | 4.3, 4.2, 0.8, 2.1, 5.5, 2.1 | 10.4, 6.6, 2.2, 2.0, 7.5, 1.5 | 10.0, 6.5, 1.5, 1.9, 3.5, 1.9 |
| CPU s per million | 18.4, 13.0, 11.5, 11.9, 12.3, 11.8 | 16.3, 13.0, 11.7, 11.6, 12.4, 11.5 | 13.2, 11.6, 10.2, 10.3, 10.3, 10.3 |
| The largest node, MB | 824, 1,000, 801, 816, 801, 869 | 1,145, 1,146, 1,003, 959, 1,133, 965 | 1,067, 1,112, 963, 944, 942, 977 |
| The cluster's start, s | 7.1, 6.3, 5.3, 4.8, 4.9, 5.1 | 7.2, 6.4, 5.8, 5.1, 5.0, 5.0 | 4.4, 3.7, 3.5, 3.1, 3.0, 3.1 |

**They do refuse more:** about twice as many copies in all, and more in 10 of 12 pairs. Receipts took about as long, so the same events waited about as long, and were tried more often. The client's retries have not changed, and CPU is no higher.

The one change to steering since is "Excuse an owner's backlog only for the ground that it gains". 0.4.0 excused owners wholly after a stall, and cold nodes stall. We suspected that change, but [it makes no difference in the simulator](bugs/cold-nodes-refuse-events.md).

## A second reading

A node started from the cache. It started without it under `_JAVA_OPTIONS=-Xshare:off`, JMX, a debugger's agent, uncompressed pointers and Java 17, and from a copy of `lib/` at another path. The package's scripts were only read, and showed no fault.

The refusals of cold nodes could not be judged on four cores, where compiling alone overloads six nodes: receipts took 5 to 15 s at the median in both builds.
In four pairs at 70,000 to 100,000 events a second, without the cache, 0.4.0 refused 68,000, 0, 0 and 0 as `overloaded`, and the newer build 0, 0, 0 and 143,000. That neither shows the difference nor clears the suspect.
