# Two old WebSocket headers gave a GET a body

**How it showed.** After a GET with `Sec-WebSocket-Key1` and `Sec-WebSocket-Key2`, the first eight bytes of the next request were lost.

**Cause.** Netty still follows a draft of 2010.

**Fix.** The first of those headers is dropped as it is read.

**Test.** `ProtocolLimitsTest.noHeaderButALengthGivesAGetABody`.

**Cost.** Nothing.
