# A stream named an incomplete window only after its results

**Found by** an independent tester of the core, by reading.

**How it showed.** With scripted owners, the pages of a large window came before the event `incomplete`, which is promised first. Each result did have its own status.

**Cause.** A span was handed over only once the stream's place had passed it, and pages leave before that.

**Fix.** The window that is being paged is named with its first incomplete page, once.

**Test.** `ResultQueueTest.anIncompleteWindowIsNamedOnceBeforeTheFirstOfItsPages`.

## A second reading

By reading only: a span is handed over with the page that showed it, and none is dropped.
