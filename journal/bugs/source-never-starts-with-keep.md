# With `keep` set and one owner dead, a new Kafka source wrote nothing

**How it showed.** With `keep=15s` and one node of three dead, a source without `tidemark.from` wrote nothing in 45 s. Its task was RUNNING.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The source finds the oldest window by asking for an older one. "Removed" waits 4 s for the dead owner's opinion, and by then
the window that it names had been removed too, again and again.

**Fix.** After that wait, a read asks the other owners once more, so "Removed" names the window that is oldest then. If the source still misses it, each further try aims twice as far ahead, from 5 ms on.
(The first fix started 5 s late after two tries, and so left out finals that it could have read.) This holds only for a source that has no offset and no `tidemark.from`.

**Tests.** `SourceStartTest`, and `HedgedReadsTest.afterTheWaitForADeadOwnerRemovedNamesTheWindowThatIsOldestThen`.

**Cost.** While an owner is silent, "Removed" takes one more round trip. If nine tries in a row fail, or fewer with windows under 1 s, the source leaves out windows that are just being removed, and logs which.
