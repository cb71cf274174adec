# Bodies whose client had gone stayed queued

**How it showed.** One connection after another sent 31 MiB and reset. After 25 to 47 of them, a node with a heap of 1 GB ran out of memory.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A call's lease ends with its connection, but its job stayed in the queue of the JSON threads, and held the body.

**Fix.** A job that holds a body or an answer is taken off the queue when its call ends (`JsonExecutor.of`). The rest of a huge batch is not submitted either.

**Test.** `IngestMemoryTest.aBodyWhoseClientHasGoneLeavesTheQueue`.

**Cost.** A producer that hangs up before its receipts may have fewer of its events saved than before. It could not rely on any.

**Ten times the input.** After 2,000 such bodies, with the same heap, every node ran on and finals flowed.
