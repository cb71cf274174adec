# Listing a huge open window was called a bad request

**Found by** an independent tester of reads, by reading.

**Cause.** An answer that fits no message between nodes, which is 128 MiB, became "invalid: ask for fewer keys". A window's list names no keys, and its reader got a 400, on which clients give up.

**Fix.** That answer is now "large", as for a final window. Over HTTP that gives pages once the window is final, and a 503 until then.

**Test.** `ForwardedAsksTest.anOpenWindowThatFitsNoMessageIsLargeAndItsQueryIsNotInvalid`.
