# One connection filled the heap with answers to TLS key updates

**How it showed.** A client without a token asked for key updates and read nothing. Each 27 bytes left 232 on the heap, until the node ran out of memory.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** TLS writes those answers by itself, beneath all leases, and on the thread that reads. The records also counted as progress of a body, so no deadline ended it.

**Fix.** After the handshake, a connection may send 4 KiB of records that carry no data, and is then closed. That bounds the memory, the work and the false progress alike,
also for a client that reads the answers, and for renegotiation in TLS 1.2.

**Test.** `TlsFloodTest.aFewKeyUpdatesAreAnsweredAndAFloodOfThemEndsTheConnection`.

**Cost.** A connection ends after about 150 key updates, and its client connects again. The JDK updates a key every 128 GiB.
