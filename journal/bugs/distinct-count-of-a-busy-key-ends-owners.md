# `COUNT(DISTINCT)` of one busy key ran its owners out of heap

**Found by.** An independent tester of limits, on 0.4.0.

**How it showed.** With 256 MB of heap, a step of a minute and 30,000 new values a second for one merchant, the key's owners ended within two minutes, in a merge.

**Cause.** Buffers ended by counts, which assumed small entries. A run's piece ended after 128 blocks, a block has at least one entry, and a busy key's entries had up to 1 MB. A merge also held one such entry from each of any number of runs. None of it was charged.

**Fix.**

- A piece also ends at 256 KB.
- `Combiner` still gathers 1 MB, but passes it on in entries of 16 KB. Gathering less would have been simpler, but a key with a few thousand values that repeat all day would then have kept every repeat.
- A merge of one step takes at most 128 runs, and charges its buffers to the views' memory.
- A copy of a step for another owner could end only between two keys, so one key made a reply of up to 64 MB, and a larger one could not be copied. It can now end between two pieces of a key. If a merge moves those meanwhile, the copy starts again.

**Cost.** A busy key is spelled once for each 16 KB. The peers' version rose.

**Tests.** `StepMergeTest`, and `LargeInstantTest.aRestartedOwnerCopiesTheBusyKeyInSmallParts`.
