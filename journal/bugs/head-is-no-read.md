# `HEAD` did a read's work outside the rules for reads

**Found by** an independent tester of reads, by reading.

**Cause.** `HttpConnection` took only `GET` for a read. So a `HEAD` did not take turns with other tokens' reads, and a node that stopped hung up on it without a 503.

**Fix.** Both are reads.

**Test.** `TroubledNodeTest.aHeadRequestIsSentAwayLikeAnyOtherRead`.
