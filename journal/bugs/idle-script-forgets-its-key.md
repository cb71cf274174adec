# A script that changes nothing runs again under the same `Idempotency-Key`

**Open.**

**Found by.** Reading the code, and then shown by a developer on a real node.

**How it shows.** `DROP VIEW IF EXISTS v` gets 200 while there is no such view. Then `v` is made. The same text under the same key now drops it. If the first call had dropped a view, the second does nothing.
The script changes the cluster only once, but it does so after it was confirmed, and after a later script. So it is a bug.

**Cause.** A key is saved with the change that its script makes. A script without a change saves nothing (`SqlCalls.propose`).

**What was tried.** Proposing an empty change makes this case hold on a real node. It was not kept, for two reasons that come from reading:

- `sql` always sends a key, so each run of an unchanged script would add to the layout's history for good. That counts against the 8 MiB after which a cluster takes no more views, and has no bound beyond it. Deployments run such scripts routinely.
- Each such run would wait for finals, and so fail under a hold or a stall, where it now succeeds.

Keys in one node's memory would not help at another node, or after a restart. A fix needs replicated keys that expire.

**To avoid it,** don't send a script again under its key once it has got 200.

**Test.** `ViewCallsTest.aScriptThatChangedNothingDoesNothingWhenRepeatedUnderItsKey`, expected to fail.
