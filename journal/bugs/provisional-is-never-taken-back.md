# A provisional stream left a payment counted in two windows for good

**Found by** an independent tester of earlier suspects. A key had a provisional 1,200. While a node was paused, an earlier copy moved the payment to another window, and the first got no further row.

**Cause.** A key without events has no final. The owner's correction is an ordinary change, which is lost if the stream moves to another owner, and dropped if the finals come first.

**Fix.** `ProvisionalKeys` remembers which keys a subscriber has been shown. Those that the window's finals lack get provisional zeros, just before the finals. HTTP streams and the Java client both use it.
Final zeros would have been the other way. But then two streams would differ in their finals, and so would a stream and the audit.

**Tests.** `ScriptedOwnerTest.aStreamTakesBackTheProvisionalResultsThatNoFinalReplaces`, and `GuardedListenerTest`.

**Cost.** A stream with provisional results keeps the names of its open keys, which count against its token's bytes for replies, and reads each block once more, off the node's loop. Streams of finals pay nothing.
