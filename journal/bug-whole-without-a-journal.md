# A node without a journal stayed `whole`

It has the cause and the fix of [emptied-while-running](bug-emptied-while-running.md).
