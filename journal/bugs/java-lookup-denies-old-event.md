# Java's `findEvent` without `sent` seemed to say that an event was never saved

**How it showed.** Without `sent` it searches two horizons, and gave the same empty answer as a look-up that knows that the event was not saved.
A producer that believed that, and sent an older event again with a new `sent`, would have it counted twice.

**Found by.** Not recorded. It was first written down in 428f67f5.

**Cause.** The owner's answer says how far back it looked, and `findEvent` dropped that.

**Fix.** Only a look-up with `sent` can be empty. One without fails with a `TidemarkException` that gives the time from which it searched.

**Test.** `FindEventTest`. The same call against a real cluster gave an empty answer before the fix.

**Cost.** A program that looks up absent events without `sent` now gets an exception. It can give `sent`, or use `ask`.
