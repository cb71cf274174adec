# The Python example replaced an event's `sent`, and kept the new one to itself

**How it showed.** `send` in `examples/quickstart.py` gave each event a new `sent` at every call. After its `TimeoutError` a caller could not send the same event again, so a retry over two horizons later could count twice.

**Found by.** A tester, by reading. A test then showed the new `sent`.

**Cause.** It set `sent` in copies of the events, whether or not they had one.

**Fix.** It sets `sent` only where there is none, and in the caller's own dict. So sending the same dicts again is safe, after any error.

**Test.** `ExamplesTest.pythonKeepsAnEventsSentAndGivesBackTheOneThatItChose`.

**Cost.** `send` changes its argument.
