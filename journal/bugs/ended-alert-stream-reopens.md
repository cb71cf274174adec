# An ended stream of alerts was reopened by a node that was a little behind

**Found by** an independent tester of the core, twice, with far nodes and with suspended ones. A tester of the fixes traced it.

**How it showed.** A reader resumed from the id of an `end` on another node, and got 200 and a `position` where the contract says 204. No alert was missed or repeated.

**Cause.** A node calls a span over only once it knows every statement from before its end. One that did not know that yet opened a stream.

**Fix.** It waits until it knows, and then gives 204. If it is cut off, it gives 503 `behind`. After 10 s, as in a stall, it opens the stream as before, since such an id may also be a `position` at a time that has not come.

**Not chosen.** A mark in the id of an `end` would need no wait, but older nodes and clients would refuse such ids.

**Test.** `StaleNodeAlertsTest.aNodeThatIsALittleBehindDoesNotReopenAStreamThatHasEnded`.
