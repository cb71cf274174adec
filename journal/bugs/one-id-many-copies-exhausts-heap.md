# Many small copies of one id ran an owner out of memory

**How it showed.** In a long window, with pages spilling, one id was sent 10,000 times a second, each time with another amount. Nodes exited after about 1 MB of events.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Needless copies were forgotten only among those in memory, so each round of spilling left two more. Every new copy was checked against each of those, even if both were dropped already.
And a shard made checks for all that had been delivered, at hundreds of bytes each, before its feeds could be told to wait.

**Fix.** A check is made only if one of the two may still count, and the page is near in time. When an id has more than eight such copies on the disk, they are read once, and the middle ones are forgotten.
A shard with many checks outstanding leaves further events waiting as bytes, and the frontier with them.

**Test.** `ManyCopiesTest`, and `OwnerMemoryTest.resendsWaitAsBytesWhileTheDiskIsBehindWithChecks`.

**Cost.** While a shard waits so, its queries wait too.

**Ten times the input.** Three nodes with the same heap took 5.1 million copies of the id, and all stayed up.
