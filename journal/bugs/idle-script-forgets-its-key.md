# A script that changes nothing runs again under the same `Idempotency-Key`

**Found by.** Reading the code, and then shown on a real node.

**How it showed.** `DROP VIEW IF EXISTS v` got 200 while there was no such view. Then `v` was made. The same text under the same key now dropped it.

**Cause.** A key was saved only with the change that its script made.

**What failed.** Proposing an empty change. Each run of an unchanged script would have added to the layout's history for good, and would have waited for finals, so failing under a hold.

**Fix.** Such a script saves its key in [the table of operations' keys](../keys-of-operations.md), and a script that would change something looks there first. The key lasts 7 days.

**Test.** `ViewCallsTest.aScriptThatChangedNothingDoesNothingWhenRepeatedUnderItsKey`, and `KeysOfOperationsTest` for the table.

**Cost.** A script with a key waits for one more barrier. In a stall it gets its 503 before it is saved, and no longer after.
