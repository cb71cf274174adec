# Following all owners, and going round a late hub's mirrors

**The problem.** A subscriber should have each partition from whichever owner can bring it first. On 18 real nodes at 5 million events a second, it often did not. These are totals in ms after a window's end, in one run.

| Window | The reader | Had it at | Another hub's last owner, plus distance | Readers elsewhere had it at |
|---|---|---|---|---|
| 49 | Frankfurt | 657 | 259 + 80 | 276 to 492 |
| 87 | London | 1,180 | 586 + 72 | 596 to 720 |
| 88 | London | 1,042 | 288 + 72 | 295 to 430 |
| 92 | us-west | 855 | 273 + 83 | 298 to 479 |
| 99 | London | 801 | 244 + 72 | 252 to 352 |

Such windows set the p99. The logs don't say which owner answered, so the two causes below come from reading the code beside those times.

1. **Two owners of three.** The third was asked only 250 ms after a final was due, and then across a far round trip. An owner that had lost one race by that much was left out of the next, even if it was the nearest.
   A window waits for every partition in every region, so it took the time of the *second* quickest owner of its worst partition.
2. **A hub's mirrors share the hub's fate.** Its readers got far finals through its own nodes. Those answer pings while their loops or far links are behind, so no reader went round them. London's readers were late, and Frankfurt's, 10 ms away, were not.

## The limit

For each partition, the earliest of the three owners' times plus distance. The way itself needs about 3 ms for a partition of 85,000 keys to be encoded, 0.7 to cut out each reader's sixth, and about 1 for each megabyte of TLS at each end.

## The options

| Option | Verdict |
|---|---|
| Always follow all three | Not built. In calm it gains nothing, and results would cross between regions 2.5 times in place of 1.5. Each crowd would get half as many pushes again |
| Ask directly only once a final is late | Not built. It costs a far round trip on a cold connection, and in a lane's stall every reader of a crowd would do it at once |
| A hub's mirrors in a neighbouring region | Not built. It suits London, with Frankfurt. For us-west, Singapore's finals would take 152 ms in place of 83 |
| **Follow all owners for 15 s after a late final** | Chosen |
| **In that time a hub's readers follow far owners directly,** unless they read only named keys | Chosen. Such readers come in thousands, and need the mirrors' sharing |

A final is late if the farthest owner could have brought it by now, or if its owner is over 30 ms farther than the soonest. One late partition counts for all of that client's.
It does not count while bytes are arriving, since a full link gets no better with more copies, nor while the reader is fetching a backlog.

## What each gains

`bench/probes/racing-owners`: 18 nodes with TLS and `--wan` on 32 cores, at 1.5 million events a second with a fifth for one merchant. Three builds of the client subscribe to **the same windows** in all six regions.
From second 30, one node of a hub after another is stopped for 50 to 250 ms, and one is killed for 10 s. Each cell has three runs with new seeds, in ms at the last region.

| 23 windows with stops and the kill | Totals, mean | Their slowest | Pairs, mean | Their slowest |
|---|---|---|---|---|
| Two owners, as before | 455, 420, 442 | 778, 736, 702 | 567, 503, 567 | 1,030, 792, 821 |
| All owners, through mirrors | 424, 387, 425 | 777, 733, 627 | 541, 477, 535 | 1,000, 785, 823 |
| **All owners, and directly in hubs** | 390, 364, 398 | 789, 679, 553 | 506, 457, 498 | 861, 779, 608 |

So each change takes about 27 ms off the mean. The slowest window hardly moved in two runs: we take it for one that all owners had late.
In the 15 windows before the stops, the three builds were within 8 ms of each other: 241 to 271 for totals, and 334 to 356 for pairs.

The builds shared one cluster, so its other figures don't tell them apart. Every answer was right, and nothing was shed. Receipts took 101 to 115 ms at the median and 393 to 2,196 at p99. 149,000 to 370,000 copies were refused, 5 to 9% of pairs missed, and a million events took 10.3 to 11.0 CPU s.

## What it costs

While it lasts, a window crosses to a region from three owners. Several readers of all keys in one hub each get their own copies from afar. On noisy machines that will be most of the time. Neither was measured by itself.

## What failed, and wrong guesses

- **The simulator could not tell.** With `CROWDED_HOSTS` and the first change, four seeds' medians went from 217, 224, 253 and 239 to 218, 234, 249 and 269. There a window waits for lanes, and any change of timing gives another history. Only clients on the same windows showed the gain.
- **Lateness alone is no signal.** An owner that stays late makes its lateness the usual, and a far owner that wins in good time is not late. Hence the second rule, about who has won.
- **Judging the winner by the expected time of its final** turned it on in calm tests, where two hubs are equally far. It goes by distance now.
- **Quicker encoding.** We expected to find finals encoded for each reader. They are encoded once, and each reader's share is copied out. Writing keys and sums without branches ("Encode a result's key and sum without branches") took 1.7 and 2.7 ms for 85,000 keys against 3.3 and 3.4.
  But the cutting, which had not changed, varied by as much in those runs, so it was reverted.

One wait was removed without a figure of its own: an owner's final no longer waits for its node's loop to read all sockets once more.

## What stands in the way

- The first late window after 15 calm seconds still has two owners, and a hub's mirrors. Readers of named keys in a hub always have those mirrors, and a stream of HTTP depends on its own node.
- In steady seconds of the real run, the readers in us-west and Singapore had totals 7 to 20 ms after their last owner. The steps above and three wake-ups account for about that. A result has 14 bytes, of which half are its key, so we did not try compression.
- Far regions seemed to lose 30 to 40 ms beyond distance in that run. But its machines' clocks differed by about as much, so that is neither shown nor ruled out.
- Neither change has been run on separate machines.

## A second reading

144 subscriptions, to all keys and to shares in all six regions, read the same windows: a third with 0.4.0's client, and a third from a process that was stopped at random. Six nodes had gateways before them. The hubs' nodes were stopped at random, one was killed, one slowed and cut off, and a gateway was killed.
All got each of 53 windows once, in order, and with the same results. So they did with nine nodes on overloaded cores. No reader's link was narrowed.
