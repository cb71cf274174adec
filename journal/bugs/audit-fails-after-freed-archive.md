# The audit failed for good after rot in a freed archive

It has the cause and the fix of [audit-fails-for-good-after-power-cut-of-stand-in](audit-fails-for-good-after-power-cut-of-stand-in.md).

**Found by.** The promise check of b356b388, with a reproduction on its code.
