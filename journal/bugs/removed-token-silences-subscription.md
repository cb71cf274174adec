# A subscription whose token had been removed fell silent

**How it showed.** After a rolling restart without its token, a subscription got nothing more, and `onEnd` was never called. The Kafka source reads in the same way.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A refused greeting was taken for a lost connection, which a subscription tries again for ever.

**Fix.** Once most nodes have refused the token or the version, and no node lets the client in, a subscription ends with `Invalid` and the nodes' reason.

**Test.** `RemovedTokenTest`, which also shows that it goes on while one node still takes the token.

**Cost.** A subscription that uses a new token before most nodes know it ends if the others all fail.
