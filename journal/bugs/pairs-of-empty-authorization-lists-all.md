# `pairs --authorization ""` listed every authorization's pairs

**How it showed.** `tidemark pairs m --authorization "$ID"`, with that variable unset, printed all of the key's pairs and exited with 0. That broke P103.

**Found by.** A tester of the clients, on real processes.

**Cause.** As [for `tail`](tail-of-empty-key-follows-all.md): a node takes an empty parameter for none.

**Fix.** `pairs` refuses an empty id. HTTP is unchanged, since the contract writes its optional parameters that way.

**Test.** `PairsCommandTest.anEmptyAuthorizationDoesNotMeanAll`.

**Cost.** Nothing.
