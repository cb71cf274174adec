# One ask that named very many keys held a node's loop for 50 to 120 ms

**How it showed.** An ask of 1 MiB named 520,000 keys. It took about 65 ms of the asked node's loop, and 50 ms of the owner's.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Only an ask's bytes were limited. Its filter was decoded in one piece, with a string and a place in a table for each key.

**Fix.** `QueryCodec` refuses a filter of over 16,384 keys before it reads any. About so many keys of full length fit in an ask anyway.

**Test.** `CodecsTest.aQueryNamesOnlySoManyKeys`.

**Cost.** A new limit in the binary protocol. A subscription that names more keys of one partition ends with an error, and must be split or take all keys.

**Ten times the input.** Such an ask is larger than a frame may be. The largest lawful one, with 16,000 long keys, took 9 ms of the asked node's loop and 7 ms of the owner's, on three busy cores.
