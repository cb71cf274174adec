# A client's first bytes were released twice if its connection was closed on its way to an HTTP loop

**How it showed.** A node woke from a pause of 4 s, and logged `IllegalReferenceCountException` from `ProtocolSniffer`. No promise was seen broken, but the pool may by then have given that buffer to another connection.

**Found by.** The outside check, in a node's log: `frenzy`, seed 9700.

**Cause.** The node's thread registers the channel with an HTTP loop, and then adds a listener. If the channel is closed in between, the sniffer is removed and releases the bytes that it kept. The listener still passed them on.
And if the channel was closed while it had no loop, Netty never removed its handlers, so those bytes were never released.

**Fix.** The listener passes nothing on for a closed channel, and has the handlers removed if the registration failed. It runs on the channel's new loop, as any removal after the move does, so the two can't overlap.

**Test.** `ProtocolSnifferTest`, for both orders.

**Cost.** None.
