# In a stall, a resend counted again in provisional results

**How it showed.** Six nodes with `memory_mb=16`. Sixteen authorizations were final. Two holders of a lane were killed under load, and 16 s later the same batch was sent again.
All sixteen showed in their new window too, until the stall ended. The finals were right.

**Found by.** A tester, on real processes.

**Cause.** A preview knew only the ids of the windows that it held. It began with none, forgot them as it gave up windows, and skipped copies that came too late for its windows.

**Fix.** A preview holds each copy against the two horizons before it, as an exact shard does.

- It asks the partition's exact shard, which has all ids before its frontier, even of a lane that can no longer be read. So a preview ends when the exact shards start again.
- Its feeds start at that frontier, but at most two horizons before its first window. Of a copy that is too old for its windows it keeps the id, and takes out any resend that it has counted.
- The ids of windows that it gives up stay in its table for two horizons, and spill as any others do.

It has no bytes of those copies to compare, so it goes by 41 bits of a hash. That can only make a result too low.
`sent` could not have done instead: it may be a horizon ahead of the first copy, and copies that differ in it count once too.

**Test.** `PreviewRepeatsTest`. Two tests in `PreviewAnswersTest` had relied on the resend being counted.
Its memory case, `theIdsOfWhatWasGivenUpSpill`, counts 10,007 for 7 without the fix, and goes over its budget if a preview's ids don't spill.

**Cost.** A preview first reads the events since the frontier, up to two horizons of them, and answers that much later. When the exact shards start again, there is none until they are stuck and short of room again.
It looks up each event in two tables. In a long stall its ids fill the half of the budget that it may use, and then go to the scratch file. It gives up windows when they alone take an eighth of the budget,
where they and their ids had a quarter. It may leave out an id that is used again after more than two horizons. A look-up can't be answered from a resend in a preview whose first copy only the lanes have.
