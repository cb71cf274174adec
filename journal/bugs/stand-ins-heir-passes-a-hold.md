# A lane's next leader passed a hold that it had not heard of

**Found by** an independent tester of the fixes, as a gap in that of [new-holder-passes-a-hold](new-holder-passes-a-hold.md).

**How it showed.** Twelve real nodes. One had a hold and got a slow link. As soon as it had been replaced, the stand-in that led its lane was stopped. The lane moved 9 s past the hold, and the held event was refused as `frontier-passed`, in three rounds of three.
A hold on every holder was no safer: with the home killed and then its stand-in stopped, the lane moved 6 s past it in three rounds of three, though the third holder ran. No saved event was lost.

**Cause.** A node told its holds only to the holders that it knew of, every 500 ms. A new holder could get the lead before that.

**Fix.** A node also tells those that are next in line (`Lane.likelyHolders`): whom the layout would choose now, and if the lane's home or this node failed. So they know before the fault. Such a notice changes nothing until its receiver leads that lane.

**Not chosen.** Telling them only once there is trouble races with the swap, over the very link that is slow. A new holder that waits for notices before it moves the frontier would delay finals where nobody has a hold.

**Cost.** A node with holds keeps connections to a few more peers, up to two for each lane that it holds and its own lane's first stand-ins, and sends them its notices.

**Tests.** In `HoldsThroughRestartsTest`: `andTheEndOfTheStandInThatHasJustReplacedIt` and `aHoldOnEveryHolderOutlivesTheStopOfTheHomeAndThenOfItsStandIn`. Seven of their eight cases fail without the fix.

**What is left.** By reading: if the leader chooses a node that the hold's node did not expect, because they disagree on who is well, and then fails within a second or two, that node may lead without a notice. It was not shown.
