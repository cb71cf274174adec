# The look-up of a saved event that an owner has left in the lanes gives 503

**Fixed.** No answer was wrong, and the event was found once the frontier had come near.

**How it showed.** Three nodes with `memory_mb=16` took 15,000 events a second under a hold of 35 to 55 s. About three in ten look-ups of saved events gave 503.

**Found by.** The check of the fix of [hold-look-ups-give-503](hold-look-ups-give-503.md), on real processes.

**Cause.** The exact shard has not been fed the event, and the preview has given up its window and kept only a hash of its id. A stall does the same.

**Fix.** There are no previews any more. The one shard is fed up to the present, and [spills what does not fit](../owner-on-columns.md).

**Test.** `StallTest.everySavedEventIsFoundAndEveryWindowCanBeRead`.
