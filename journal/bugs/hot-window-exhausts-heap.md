# One hot merchant's window ran all its owners out of memory, at every start

**How it showed.** Four million events of one key, each with its own stamp, were saved in one window, with `memory_mb=64` and 512 MB of heap. When it closed, all three owners exited.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A window was joined at once, outside the budget, at over 100 bytes for each distinct stamp. A read of that key's open window needed more still.

**Fix.** `WindowJoin` holds slices of authorizations against slices of the signals in their reach, and adds the counts up. The digests are made in the first round.
A node's counting jobs share a quarter of the budget (`WorkMemory`). A read of one key's open window is counted in the same way (`WindowRecount`).
Feeds now also wait while spilling is far behind, and the pages that many open windows are filling can spill too.

**Test.** `SlicedCountTest`, which fails if the limit is ignored, and `OwnerMemoryTest.thePagesThatManyOpenWindowsAreFillingSpillToo`. `OwnerPropertiesTest` and the simulator slice under their small budgets.

**Cost.** Nothing for a window that fits. Another reads its pages several times, and if all its stamps overlap, the time grows with the square of its size.
A read of one key's open window passes over the pages three times, not once.

**Ten times the input.** One node with the same heap took 40 million events, with `horizon=10m` to give the producer time. It stayed up, and a polling reader had the final, with the right totals, 75 s after the hold was lifted.
