# A stranger filled the heap behind a TLS hello

**How it showed.** Connections without a token sent a hello and then zeros, while other hellos kept the signing thread busy. The node ran out of memory, on either port.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** While a step of the handshake waits for its thread, Netty decodes nothing but goes on reading, into one buffer that no lease counts.

**Fix.** `OffLoopSslHandler` stops reading above 64 KiB undecoded, and reads again when the step has ended. It pauses rather than closes, since an honest client
sends its request right behind its last handshake message.

**Test.** `TlsFloodTest.littleIsReadBehindAHelloThatWaitsForItsSignature`.

**Cost.** Nothing.
