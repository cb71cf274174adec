# Trusting a clock

**Problem.** The minimum over lanes stops one fast clock from closing a window. But a single promise
an hour ahead would ruin that lane for an hour, and a slow or frozen clock would hold every window.
A check that runs once a second is too late: a lane promises up to 250 times a second.

**Choice.** Peers' readings are turned into bounds on *true time less monotonic time*, which hardly
changes. The span that a majority agrees on is kept, and the node's own clock is held against it at
every reading. A jump is caught before it stamps anything, and a mended clock serves at once
(`CheckedClockTest`).

- **One seat for each region**, so that a large region with a bad time source is still one vote.
- **A majority of all seats, not of those that answer.** Otherwise a region that is cut off and
  wrong would agree with itself, and promise an hour ahead the moment that it is reconnected. Without
  a majority the last agreement is carried forward, widening by 500 ppm.
- **A seat whose samples have no majority abstains, and so does a clock that is too wide.** The first idea
  was to let a seat vote for the span of its samples. Then two liars in two of three regions stretch
  the agreed span over their lie. Tied seats [now count](starting-without-a-majority.md) when the others are too few.
- **A node that distrusts its clock keeps its lane**, and moves the frontier by the lower edge of the
  agreed span. The starting design handed the lane to a replica. This way needs no hand-over.

**Not taken at first: narrowing our own interval with our peers'.** The slowest clock accounts for 200 ms of
every time to final, and intersecting it with tighter ones would win most of that back. But the
contract says that a stamp holds the true time if *that node's* clock keeps its bound. A stamp would
come to depend on other nodes' honesty. We [later accepted that](narrowing-clocks.md).

**Limits.** An error smaller than the two intervals plus a round trip, a few hundred milliseconds,
can't be seen. It can misfile an event by that much, but all nodes misfile it alike. A majority of regions
that jumps together is believed [up to a horizon](clock-jumps.md).
