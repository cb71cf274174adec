# An event with no time of its own counted twice

**How it showed.** An authorization of 1,200 cents with neither `sent` nor its own stamp was saved. The same bytes were sent again a little over
two horizons later, and were saved too. The finals of two windows added up to 2,400 cents. No fault was needed, and the README's example had that form.

**Found by.** The promise check of b356b388, with a reproduction on its code.

**Cause.** `sent` was optional. Owners remember ids for two horizons, and a node can refuse a later copy only if the copy says how old it is.
The guarantees excused this with a fifth assumption, which the brief does not make.

**Fix.** `EventValidator`, which judges the events of every protocol, refuses an event that has neither as `malformed`. The detail says what to add.
The fifth assumption is gone. The other way, to remember every id for ever, needs memory or disk without bound.
The Kafka sink, the benchmark and the demo's load already gave a `sent` that stays the same on a resend, and the web page sends no events.

**Tests.** `EventValidatorTest.anEventNeedsSentOrItsOwnStamp` and `IngestTest.anEventWithNoTimeIsRefusedAndToldWhatToAdd`. The simulation and `check/` send
such events, and require the refusal. Where they sent an id again without `sent`, they now give each copy a new one, so the rule of two horizons is still tested.

**Cost.** The protocol changed: a producer that gave no time is now refused, over HTTP and the binary protocol, until it adds `sent`. It then needs a clock
that is right to within a horizon, also after `clock accept` has moved the cluster's time. `sent` takes 24 bytes in an event's JSON, and 8 in a binary
frame each time that it changes. Logs don't keep it, so no data format changed.
