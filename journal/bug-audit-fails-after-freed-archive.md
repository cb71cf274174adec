# The audit failed for good after rot in a freed archive

It has the cause and the fix of [audit-fails-for-good-after-power-cut-of-stand-in](bug-audit-fails-for-good-after-power-cut-of-stand-in.md).
