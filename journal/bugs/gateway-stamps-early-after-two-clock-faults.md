# A gateway's stamps missed the true time after both of its clocks had lost time

**How it showed.** Seed 77300716 with `--gateways 5`, at b66c62042: a stamp ended 5 ms before its batch had reached the gateway.

**Cause.** A gateway carries each of its node's readings forward for a second, by whichever of its two clocks gives the safer bound. That holds while one of them is right.
Its wall clock was set back by 12 ms. Then it was suspended for 325 ms, in which its monotonic clock stood still. It noticed each, and made no stamp until the next reading.
But it kept the readings from before both faults, and narrowed the new one by them. Their upper edge was 12 ms too low by the one clock, and 325 ms by the other.

**Fix.** A reading is dropped once the two clocks differ by more than 3 ms about the time since it was asked for. That also covers a reading whose own round trip had both faults.
`BorrowedClockTest` has both cases. Two clocks that lose the same time together still can't be noticed before the next reading.

## A second reading

**Found.** A reading that was not taken left the earlier ones in place. If the other clock then lost as much, the two agreed again, and those readings gave a stamp 10 ms too early, though the first fault had been seen. Now they go with it (`earlierReadingsGoWithOneThatIsNotTaken`).

**Only read:** a gateway that stalls between reading its two clocks. The comparison allows for that gap, so the stall drops no reading. **Not tried:** real clocks and real suspensions.

## A third reading

Dropping readings can only take stamps away, so that line can't make a wrong one. **Only read:** a fault is remembered only once a reading comes. If one clock and then the other lose the same time, within 3 ms, between two readings, stamps stop after the first fault and go on after the second, too early.
That is the limit above, though the two losses need not come together.

## The rest

A gateway now drops its readings at the first stamp at which its two clocks disagree (`aFaultThatWasSeenBetweenTwoReadingsIsNotUndoneByOneOfTheOtherClock`). What remains is that both lose the same time between two stamps, which leaves nothing to see.
