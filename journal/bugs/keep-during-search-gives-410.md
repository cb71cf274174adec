# A look-up got a 410 for an event that was still kept

**How it showed.** By reading, and then in a test. `keep` deleted a file of the archive while a look-up waited for its search, and the owner answered that the event was removed.
The event lay in a later file, and in a window that was kept. It takes an event within two horizons of the oldest kept window.

**Found by.** [An attack on the owners' memory fixes](../suspects/owners-attacked.md), by reading.

**Cause.** A job that came to a removed window was always answered as removed. That is right for a read of one window. But a search reads a horizon each way from `sent`, and a walk back from a repeat reads up to two.

**Fix.** Such a query starts again from what is left (`QueryJobs.metRemoved`). It is answered as removed if it comes to a window that was already gone by then.

**Test.** `LookUpsTest.aFileThatKeepDeletesDuringTheSearchDoesNotHideAnEventThatIsKept`.

**Cost.** That search is made twice.
