# `tail --dir` never found the nodes that had replaced all those it knew

**How it showed.** In a test, the folder came to name another node and the first stopped answering. `tail` said "Lost the node" and tried it for ever.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** It read the folder once.

**Fix.** It reads it again whenever no node answers.

**Test.** `TailCommandTest.itFindsTheNodesThatHaveReplacedAllThoseInItsFolder`.

**Cost.** If the folder's cluster file is gone by then, `tail` says so and exits.
