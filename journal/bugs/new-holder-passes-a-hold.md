# A lane's new holder took the lead before it had heard of a hold

**Found by.** An independent tester of the core, on real processes. The simulator had [shown it once](../noisy-hosts.md), but it was not traced then.

**How it showed.** One of twelve nodes had a hold, and got a link with 400 ms of delay. It stayed connected and was never silent, yet its lane moved 9 s past the hold, in three rounds of three.
The held event was then refused as `frontier-passed`. A hung disk did the same. No saved event was lost. With five nodes it never showed, since each shares some lane with every other.

**Cause.** A node tells its holds to the holders that it knows of. An impaired home is replaced by its neighbour, and learns of that only by asking, once a second. While its disk hangs it does not learn it at all.
The stand-in that led the lane had the notice, but handed over to the neighbour after 500 ms, because finals come soonest from there.

**Fix.** While a stand-in knows of a hold that counts in the lane, it hands over only to the home, or when it must (`Lane.keepLeadWhile`).

**Not chosen.** Notices to all members would connect every node to every other. Notices that holders pass on would outlive their sender's connection, so a killed node's hold would delay finals. A longer wait before the hand-over would not cover a hung disk.

**Tests.** In `HoldsThroughRestartsTest`: `aHoldOnOneNodeOutlivesThatNodesReplacementByItsNeighbour`, which fails without the fix for a slow link and a hung disk, and `andThenTheStopOfAnotherHolder`. On real processes the held event is now saved, in three rounds of three.

**Cost.** While a home is away and holds are in use, as with an intake from Kafka, its lane stays with the first stand-in, which may be in a worse place. That was not measured.

## A second reading

If that stand-in failed too, the hold was still passed, even one on every holder. That is [fixed](stand-ins-heir-passes-a-hold.md).
By reading, keeping the lead leaves no lane stuck: it puts off only the move to a better place, and not that of a leader that stops, is impaired or has lost its seat. In each round on real processes the home got its lane back.
