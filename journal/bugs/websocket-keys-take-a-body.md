# Two old WebSocket headers gave a GET a body

**How it showed.** After a GET with `Sec-WebSocket-Key1` and `Sec-WebSocket-Key2`, the first eight bytes of the next request were lost.

**Found by.** The independent review of b356b388, in its list of suspects: it had seen this, but kept no reproduction.

**Cause.** Netty still follows a draft of 2010.

**Fix.** The first of those headers is dropped as it is read.

**Test.** `ProtocolLimitsTest.noHeaderButALengthGivesAGetABody`.

**Cost.** Nothing.
