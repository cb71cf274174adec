# An ask for a key that named the wrong partition got final zeros

**How it showed.** It was found by reading. A binary client with a wrong hash got final zeros, empty lists or "not found", and no error.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** An owner looked for the key in whichever partition the query named.

**Fix.** `QueryTransport` answers `invalid` to a query about one key that names another partition, and says which is right.

**Test.** `ForwardedAsksTest.anAskForAKeyOfAnotherPartitionIsInvalid`.

**Cost.** One hash for each such query.
