# A read of a damaged lane object stopped that lane's uploads

Found by an independent tester of [the proof before deletion](../proof-before-deletion.md), which had brought it in.

**Seen.** Old objects of a lane were damaged, and a recomputation read them. From then on nothing of that lane was uploaded, no gap appeared, and the loss could not be accepted. In another run the damage came to light one piece at a time, and each needed its own accepted loss.

**Cause.** What counted as lost began at the position that the reader had asked for. To make a gap there, the node needed the hash at that position, which only the damaged block had. So every review failed. A seek also cast doubt on the piece at which it had probed, and not on the one that failed.

**Fix.** Only whole blocks or pieces are lost, whose boundaries the index or the manifest has. A seek suspects the piece that it needed. Each new loss has its neighbours read too, until sound ones are met. The comparison of the hash chains passes over what is lost.

**Test.** `ColdLossTest.oneReadFindsAllOfAStretchOfDamageAndUploadsGoOn`, for a read and for a seek.

**Cost.** Two more pieces are read for each stretch of damage.
