# Reads that hung on one node kept another unready

**How it showed.** One disk took writes, and answered no reads. Another node restarted, and was unready for as long as that lasted, while the first led on and counted as well.

**Found by.** An independent tester, on real processes.

**Cause.** Only writes were timed. The restarted follower needed entries that had left the leader's memory, and the leader waited for that read for ever.

**Fix.** The follower [skips them](hung-stand-in-delays-finals.md). A node whose lanes' reads wait for 20 s is not `whole`. At first it stepped aside altogether, which [stopped all finals](hung-read-and-a-restart-stop-all-finals.md).

**Test.** `DiskTroubleTest.aNodeWhoseReadsHangIsNotWholeAndStillLetsAnotherRestart`.
