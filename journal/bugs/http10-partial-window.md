# Over HTTP/1.0, a window's listing could end early and look whole

**How it showed.** A node was killed while it sent `GET /v1/windows/{window}` to an HTTP/1.0 client, as some proxies are. The reader had a 200, a part of the keys, and a clean end.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** HTTP/1.0 has no chunks, so `ReplyWriter` sent the body with no length, and only the close ended it.

**Fix.** For such a client the body is made twice, a piece at a time: first to count its bytes, and then to send it under a `Content-Length`.
The commands now also fail if a body ends before its length, which the JDK's client took for its end.

**Tests.** `ConnectionTest.overHttp10AWindowsListingHasALengthSoThatAPartOfItShows` and `CommandsTest.getFailsIfAListingEndsBeforeItsLength`.

**Cost.** Over HTTP/1.0 a listing takes twice the rendering, and its first byte waits for the first pass. HTTP/1.1 is as before.
