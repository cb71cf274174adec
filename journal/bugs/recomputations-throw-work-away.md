# Owners that computed the same gap threw each other's work away

**Found by** seed 4102548 at bac896f7. All three owners lost their archives while readers asked for old windows. The archives were whole only 2 s after the limit of 30 s. No answer was wrong.

**Cause.** A recomputation writes a draft of up to 60 windows. Meanwhile the node copies whatever another owner has computed of the same gap. That lost work in two ways:

- The archive refuses a draft that overlaps a copy, even if the rest of it is all that is still missing. A draft now ends where the gap does (`SegmentSink.mustEndAt`).
- A recomputation gives way to a waiting reader once it has delivered something, and any copy counted as that. One node so dropped 13 s of work, which had the very windows that the reader wanted. Now only windows that it has come to count.

With only the second change the seed still failed. With both, it passes with over 6 s to spare. A copy of windows that a draft already has still costs that draft.

**Test.** `SegmentSinkTest` has the first. The second was checked only by that seed.
