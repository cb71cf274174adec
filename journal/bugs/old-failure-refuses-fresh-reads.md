# A fresh read that failed in an outage got reads refused long after it

Nothing was lost or wrong, and no release had this.

**Found by.** An independent tester of overload, who read [the bounds on fresh reads](../fresh-reads-past-capacity.md).

**How it showed.** Two of three nodes were paused, and one read got 503. Over 8 s after all were whole again, seven calls of 256 keys came at once, which is within the stated limit. Three got 503, and were told that the owners had too many reads. With no read during the pause, all seven were answered.

**Cause.** A reader whose reads all fail keeps to 1,024 keys. Only a success ended that, however old the failure was.

**Fix.** It also ends 2 s after the last failure.

**Cost.** A reader that pauses for 2 s during an outage may start one more burst that fails.

**Test.** `FreshReadStoriesTest.aReadThatFailedInAnOutageGetsNoReadRefusedAfterIt`.
