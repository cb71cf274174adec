# Old rot in two journals lost the newest saved event

It has the cause and the fix of [whole-with-a-damaged-journal](whole-with-a-damaged-journal.md).

**Found by.** The promise check of b356b388, with a reproduction on its code.
