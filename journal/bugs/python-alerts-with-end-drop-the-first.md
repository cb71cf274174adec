# Python's `alerts(end=...)` blocked, and dropped its first alert

**Found by** an independent tester of clients.

**How it showed.** With `end` in a daily view's open step and no `start`, the call did not return. Once the view was replaced, the stream gave two of three alerts, and ended normally.

**Cause.** The node waited to learn whether the span could still have a window before it sent any `position`. Python took the first event for that position, whatever it was.

**Fix.** A stream of alerts always begins with its position. Python keeps a first event of any other type.

**Cost.** None.

**Tests.** `ViewVersionCallsTest.aStreamWhoseSpanEndsWithinTheOpenStepBeginsWithItsPosition`; `test_a_stream_from_now_keeps_a_result_that_comes_first`.
