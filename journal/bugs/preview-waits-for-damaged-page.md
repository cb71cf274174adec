# A preview waited for ever for a damaged page of a window that it had given up

**How it showed.** It was found by reading, and then built in a test. A preview checked a resend against a spilled page, gave that page's window up meanwhile, and the page was damaged.
The check never ended, and no later one began. Those copies stayed out of the provisional results, and enough of them would have stopped the preview until the stall was over. No final was at risk.

**Found by.** Not recorded. It is among [the suspects](../suspects/owners.md).

**Cause.** A shard ignored damage to windows that it no longer has. That is right for a query, which is answered anyway, but a job that the shard waits for then never reports back.

**Fix.** Damage in such a job always closes the preview, and another is opened (`Shard.jobFailed`).

**Test.** `OwnerMemoryTest.aPreviewDoesNotWaitForEverForADamagedPageOfAWindowThatItHasGivenUp`.

**Cost.** Nothing.
