# A window with over 64 MB of finals could not be copied

**How it showed.** One window had a million long keys in one partition. A node that later lost its disk got ready, but never `whole`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A window's finals are one block, and an excerpt had only whole blocks. One of 64 MB or more was silently replaced by an empty one. Other nodes had the window, so it was not computed again either.

**Fix.** A block of over 4 MB travels in parts. The receiver puts them together, checks the block as any other, and begins again if its source changes.

**Tests.** `HistoryTest.aWindowWhoseFinalsWouldFillHalfOfTheLargestMessageIsCopied` fails without the fix. `blocksThatComeInPartsComeWhollyFromOneOwnerToo` has sources that keep failing.

**Cost.** A fetch and an excerpt each have one more field. The source reads such a block twice. As when it was computed, all of a window's finals had to fit into the heap, a few times over.

**Ten times the input** failed for that reason, until that was fixed too: see [finals-of-one-window-exhaust-heap](finals-of-one-window-exhaust-heap.md).
