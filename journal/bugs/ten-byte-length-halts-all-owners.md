# One event halted all three owners of its key

The same bug as [ten-byte-length](ten-byte-length.md), seen from the owners.

**Found by.** The independent review of b356b388, with a reproduction on its code.
