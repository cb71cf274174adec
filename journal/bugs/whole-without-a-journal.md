# A node without a journal stayed `whole`

It has the cause and the fix of [emptied-while-running](emptied-while-running.md).

**Found by.** The promise check of b356b388, with a reproduction on its code.
