# With a long `within`, healthy nodes ended their streams with `behind`

**How it showed.** With `within=20s`, every node ended its stream 10 s after an authorization, and told the reader to try another node. No final was wrong or missed.

**Found by.** A tester who attacked the fix of [stream-stuck-at-lost-windows](stream-stuck-at-lost-windows.md), on real processes.

**Cause.** `Node.whyBehind` took a window to be due once the frontier had passed its end. Its pairs need `within` and up to `max_uncertainty` more.

**Fix.** It allows for those.

**Test.** `HonestAnswersTest.aNodeIsNotBehindWhileAWindowWaitsForItsPairs`.

**Cost.** A node that is really behind says so that much later: half a second by default.
