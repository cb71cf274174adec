# A quiet stream could not move to another node once its last final was older than `keep`

**How it showed.** `tail m42` was up to date, and m42 was quiet for longer than `keep`. When its node was killed, `tail` exited with 1, and said that windows had been removed.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A stream's place moved only with its finals. For the same reason a stream without `from` had no place before its first final,
so a reader that reconnected then started at the new present.

**Fix.** After windows without finals, and first of all if there is no `from`, the stream has an event with an `id` and no `data`. Such an id has an empty key,
and stands before all finals of its window. `tail` and the Python example keep it, as the standard for server-sent events asks.
`tail` also goes on at another node if one has no room for its stream (429); it used to exit.

**Test.** `ResultStreamTest.aQuietStreamSaysHowFarItHasComeAndAnyNodeGoesOnFromThere` and `TailCommandTest`.

**Cost.** Readers must expect an `id` without `data`. A quiet stream has about 25 more bytes for each window.

The Kafka source [had the same flaw](source-stops-after-quiet-time.md).
