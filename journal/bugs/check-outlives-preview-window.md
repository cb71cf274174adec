# A check that ended after a preview had given up its window halted the node

**How it showed.** Once previews could spill, a simulated owner halted with "The window is final" when its hung disk came back.

**Found by.** Not recorded. It showed in a simulation, and came with the fix of [preview-of-long-window-exhausts-heap](preview-of-long-window-exhausts-heap.md).

**Cause.** A check of a resend against a spilled page was still being read when the preview gave that window up. It then counted the copy into totals that were gone.
Exact shards can't come to this: a check holds their frontier, and they forget only stored windows. So no final was at risk.

**Fix.** A copy is counted again only in the windows that have not been given up.

**Test.** `ManyCopiesTest.aCheckMayEndAfterAPreviewHasGivenUpItsWindow`.

**Cost.** Nothing.
