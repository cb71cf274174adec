# A Java listener that threw skipped that alert or final

**Found by** a developer, by reading the Kafka source.

**How it showed.** The client logged a listener's exception, counted the alert or final as delivered, and went on. The stream's position passed it, and `onCompleteBefore` said that all had come.
So a Kafka source that could not build a record would store a later offset, and stay `RUNNING`.

**Cause.** The guard around listeners was meant to keep an exception from stopping a subscription in silence, and went on instead. Only the Javadoc said so. The manual promised each final and alert once, and said not to throw.

**Options.**

| Option | Against |
|---|---|
| Call the listener again | One that always throws would spin, and what it did before it threw would be repeated unasked |
| Pause the stream | Nobody is told |
| **End the stream, and tell `onEnd`** | A program that relied on going on must catch its own exceptions |

**Fix.** Whichever callback throws, the stream ends with `Invalid`, which quotes the exception. Its position is put back before the alert, final or incomplete span that failed. Both Kafka sources fail their task at such an end.

**Cost.** That break. A position that a listener stores from within its own call still counts that call as delivered.

**Tests.** `JavaClientTest.aListenerThatThrowsEndsItsStreamBeforeThatFinal`, which replaces a test that demanded the skip, and `ViewReadersTest.aListenerThatThrowsEndsItsStreamBeforeThatAlert`.

## A second reading

On real nodes, readers that threw in `onFinal`, `onCompleteBefore` or `onAlert`, and went on from `position()`, got everything once. [A checked exception still skipped](checked-exception-skips-results.md).
