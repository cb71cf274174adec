# After a loss, a stored window listed fewer pairs than it counted, and called the list final

**How it showed.** One owner of a key was down for 100 s. A lane then lost all three disks, two of them the key's other owners. The survivor's archive ended between an authorization and its signal.
After `--accept-loss`, the authorization's window counted one pair, and all three owners gave an empty list of its pairs as final.

**Found by.** Reading `Remains.unarchivedWithout`.

**Cause.** Where archives stand for a lane's lost past, the record named only the windows that some partition has in no archive. But lists are not stored. They are made from the events of the window and its neighbours,
and a neighbour that is computed again lacks the lost events.

**Fix.** The record also names the windows whose lists read one that no archive has.

**Test.** `WindowsAfterLossTest.norAreTheyIfThatSignalWasOnlyInArchivesThatAreLostToo`.

**Cost.** The pairs are incomplete for `within` and half of `max_uncertainty` more before such a stretch. Totals and pairs are for `within` and twice `max_uncertainty` more after it.
