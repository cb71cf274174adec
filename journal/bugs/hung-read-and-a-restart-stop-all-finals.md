# One hung read and another node's restart stopped all finals and receipts

**How it showed.** Of three nodes, one had a read that hung for over 20 s. A healthy one was restarted. No window became final until the read returned, and status blamed writes.

**Found by.** An independent tester, on real processes, who attacked [the fix](hung-read-keeps-healthy-node-unready.md) that caused it. No release had it.

**Cause.** Hung reads were treated like hung writes, so the node dropped all messages about lanes. A restarted holder of three needs both others to save its incarnation, which takes no read.

**Fix.** That part was undone. Such a node goes on, and says that it is not `whole`. The first bug stays fixed, since a follower skips what its leader can't read.

**Test.** `DiskTroubleTest.aNodeWhoseReadsHangIsNotWholeAndStillLetsAnotherRestart`.
