# The frames of a connection that had to give way stayed in memory

**How it showed.** A binary connection was closed to make room while its frames waited for a busy loop. Their room was given to another at once, but they stayed queued, and were served.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The queue of calls held the frames, whatever became of their connection.

**Fix.** They wait in their session, which drops them if the limits close it.

**Test.** `ProtocolLimitsTest.framesThatWaitForTheLoopGoWithAConnectionThatHasToGiveWay`.

**Cost.** Fewer events of such a connection are saved. It got no receipts for them in any case.
