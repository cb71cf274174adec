# Gateways' unfinished frames, and later partitions, were outside every limit

**Found by.** An independent tester of limits, by reading, and the project's own records. No crash was shown.

**Cause.** A node gathered up to 9 MB for each gateway's link, outside the heap, with no limit for all together. It did so even before the greeting had shown a gateway.
And the heap that partitions take without any event was taken off the budget only at the start, though a node gets more of them when its cluster shrinks.

**Fix.** A greeting has at most 64 KB. A longer frame first gets room for all of itself in `FrameRoom`, and its link is not read until then. The budget is fitted again at each change of the layout.

**Cost.** While the room is full, gateways' long batches wait. One that has then kept its room for 5 s loses its link, so that a paused gateway holds up no other for long.

**Tests.** `FrameRoomTest`, `AcceptedLinkTest.aStrangerCannotMakeTheNodeGatherALongGreeting` and `ServerHostTest.theBudgetShrinksWhenANodeGetsMorePartitions`. Hundreds of real gateways were not tried.
