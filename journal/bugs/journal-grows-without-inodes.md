# The journal's segment grew while no file could be created

**How it showed.** Without a next segment there is no checkpoint, so the present one took every record. A start reads all of it into memory.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** Only the backlog of the chunks could stop the journal, and that grows slowly on an idle cluster.

**Fix.** A segment of over 128 MB takes nothing more until the next one exists.

**Test.** `JournalTest.aSegmentStopsGrowingWhileTheNextCannotBeCreated`.

**Cost.** Such a node then counts as one whose disk hangs. If two holders of a lane are out of inodes for that long, finals wait.
