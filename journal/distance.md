# What distance costs, and what a lost packet does

**Problem.** On 400 machines the usual window took 479 ms and the p99 827, against a bar of 600. The
clocks account for 200. Nearly all the rest was distance, which we had taken as given. It was not: a
few lines of arithmetic on `regions.json` showed three places where we went further than we had to.

[A later round](the-usual-window.md) changed which follower speaks, and which owner is asked first.

## Three changes

**1. Which regions own a key together.** Groups were formed for balance alone. At 400 nodes that gave
one group's keys to Virginia, London and Frankfurt, far from any subscriber in Asia, and every window waits
for the worst group. `OwnerGroups` now trades regions between groups until the worst-placed subscriber
can't gain, and leaves up to one group in 16 without keys if it would hold up all the others. At 400
nodes, four own nothing.

**2. A second owner stands by.** A lost packet between a relay and an owner costs a round trip of up to
250 ms, and there are 7,000 such streams. The other two owners have the final on time, but were asked
only 250 ms after it was due, and then needed a round trip of their own. Now the second is asked in
time for its answer to come 30 ms after the usual. If it is far, that means always; if it is near,
only when the first is late. The loser of such a race becomes a suspect only if it is 250 ms late,
or provisional results, which avoid suspects, would change owners all the time.

**3. The nearest follower speaks for a lane.** The home knows that an entry is saved after a round trip
to its nearest follower. That follower can know after half of one, if it hears that the home has
synced: their two disks are a majority. So each append says how far the leader has synced, a window's
end gets a message of its own for that, and the row's relays sit beside those followers. By the
triangle inequality the way through the follower is never longer. It needs a majority of two, so with
`replicas = 5` the home speaks as before. The price is one more step for back-pressure (`BackpressureSignal`).

It is the leader's own rule, applied elsewhere: only an entry of the current term counts, and only
on a word from the leader's present boot. Two planted bugs, one for each disk, are found by the simulation.

## Measured

**Simulated,** without loss: `./tidemark simulate --calm --seeds 1 --nodes N`, totals final in ms.

| | 6 nodes | 48 | 400 | most peers at 400 |
|---|---|---|---|---|
| before (e09c201) | 427 | 428 | 484 | 79 |
| all three (9feb9ef) | 357 | 372 | 390 | 64 |

**On 36 virtual machines** with two cores each, six generators, 180,000 events/s, the round trips of
`regions.json`, and 0.05% of the packets between regions lost. Timed alternately, three runs of 50 windows each,
so p99 is the worst window. Every answer was right. Each row adds to the one above.

| ms | totals p50 | totals p99 | pairs p99 | provisional p99 | CPU s per million |
|---|---|---|---|---|---|
| before | 442, 435, 419 | 641, 650, 706 | 918, 845, 799 | 338, 306, 329 | 37, 45, 46 |
| groups by distance | 446, 426, 432 | 668, 709, 698 | 843, 797, 815 | 339, 332, 346 | 41, 46, 45 |
| a second owner | 436, 433, 428 | 516, 492, 500 | 703, 672, 688 | 341, 334, 341 | 43, 47, 46 |
| the follower speaks | 406, 404, 411 | 447, 439, 450 | 653, 649, 649 | 303, 300, 299 | 42, 47, 51 |

The groups alone show no gain here. With 36 nodes the old ones were nearly as good, and most windows
lost a packet somewhere. The CPU may be up to a tenth higher; the first column of runs had other machines.

**On one machine,** with `--wan` and no loss, at 1,000,000 events/s: totals p99, timed alternately,
e09c201 against edbc420. Other changes lie between the two.

| | before | after |
|---|---|---|
| 48 nodes | 426, 423, 422 | 401, 399, 404 |
| 400 nodes, `pace` 5 | 2,988 (a fresh machine's first run), 678, 621 | 596, 521, 544 |

CPU per event was the same, to within the noise.

**Failures got shorter too,** which we had not planned. The relays already listen to the holder that
takes over, and a stand-in relay asks the holder beside it first. In the simulation, with 24 nodes and
the fault in each of the six regions in turn, the furthest that any owner's frontier fell behind:

| ms | a node killed | a node 300 ms slower | a region cut off |
|---|---|---|---|
| the home speaks (8fa3834) | 1,119 to 1,291 | 1,310 to 1,608 | 1,238 to 1,428 |
| the follower speaks | 917 to 1,034 | 890 to 992 | 1,023 to 1,118 |

## Wrong guesses

- That the follower would make the tail worse, since the home can commit through either of two links
  and the follower depends on one. A lost packet there is resent within one short round trip.
- That asking a second owner after 40 ms and not 250 would be enough. Its round trip comes on top.
- That the simulation could measure a tail. Its brute-force check grows with the square of a run's
  length, and 50 windows at 100 nodes took five minutes. Real TCP is the better witness anyway.

## Not built

- **A relay for each of a key's three owners.** A pause of a relay, or a loss on the way to it, still
  delays all three. That would triple the bytes inside each region, and relays would no longer see
  whole groups, which back-pressure and `keep` rely on.
- **The best of three holders for each row and group:** 21 ms less on paper, for more connections.
- **Narrowing a clock by its neighbours'.** It would remove most of the 200 ms, but a neighbour that
  lies a little would then falsify an honest node's stamps, which the contract forbids.

To see which step made a window late, start nodes with
`TIDEMARK_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.io.tidemark.host.Milestones=debug`.
