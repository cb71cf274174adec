# A `memory_mb` above the heap turned spilling off

**How it showed.** By reading. It was not run to the point at which the heap is full.

**Found by.** Reading, while [each setting was tried at both ends](../settings-at-both-ends.md).

**Cause.** The setting was taken as it stood, so an owner would have run out of heap before it spilled, and again at each start. Every limit that is a part of the budget grew with it.

**Fix.** A node takes at most half of its heap, as by default, and warns at its start if the setting asks for more.

**Test.** `ServerHostTest`.

**Cost.** A value between half of the heap and all of it now counts as half.
