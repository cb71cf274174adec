# `ResultStream.position()` never completed once the client was closed

**How it showed.** A subscriber that closed its client and then asked for its position waited for ever.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The position was computed on the client's thread, which drops tasks once it has stopped.

**Fix.** A stream keeps its last position when it is closed or ends, and closing the client first closes its streams. So no final comes after that position.

**Test.** `JavaClientTest.aStreamKeepsItsLastPositionOnceItsClientIsClosed`.

**Cost.** Streams deliver nothing more while `close()` waits for receipts.
