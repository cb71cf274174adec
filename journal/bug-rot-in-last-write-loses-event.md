# Rot in the last write of both holders lost a saved event

It has the cause and the fix of [damage-in-the-last-write](bug-damage-in-the-last-write.md), which also says what is left.
