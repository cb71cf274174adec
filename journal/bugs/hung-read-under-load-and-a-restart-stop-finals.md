# Under load, one hung read and another node's restart still stopped all finals

**How it showed.** Of three nodes, one had a read that hung. After 750,000 events it reported that writes hung too, and stepped aside. A healthy node was restarted, and no final or receipt came until the read returned.

**Found by.** An independent tester of the core, on real processes, who attacked [the earlier fix](hung-read-and-a-restart-stop-all-finals.md). Release 0.2.0 has it too.

**Cause.** The journal's next segment was made by the worker that reads. Without one the journal stops at 128 MB, so a hung read became a hung write. The earlier test had no load.

**Fix.** A worker that reads nothing makes and deletes segments, and looks at the free space. An empty job behind the reads tells whether those hang.
The scrubber may now find its segment deleted. That is ignored, since only a segment that a start would read can be distrusted.

**Test.** `DiskTroubleTest.aJournalGoesOnToNewSegmentsWhileReadsHang`. The simulation stalls the new worker too.

**Cost.** One more job a period, off an event's way.
