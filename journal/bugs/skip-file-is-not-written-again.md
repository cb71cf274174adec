# A skip's terms were never saved if the disk refused them once

**How it showed.** In a test, a holder's disk would not open `skip` at the moment when it skipped ahead. When it later lost its journal too, it no longer knew the terms of its gap.

**Found by.** Reading the fix of [terms-lost-on-every-disk](terms-lost-on-every-disk.md).

**Cause.** The write was tried once, so that it would hold up no chunk, and its failure was ignored.

**Fix.** It is tried again until it succeeds, or a later skip takes its place.

**Test.** `UnconfirmedEntriesTest.theTermsOfASkipAreSavedOnceTheDiskTakesThem`.

**Cost.** None. A node that is stopped before its disk takes the file still has those terms in its journal alone.
