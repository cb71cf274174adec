# One node gave an alert twice if two keys had the same hash

**Found by.** Reading. Hashes have 30 bits, so among five million cards one in 200 shares its own, and no seed's key does.

**Cause.** A key whose alert was cleared stopped being watched. If the other key was a suspect in that step, all unwatched keys of the hash were then loaded and graded.

**Fix.** Suspects are graded first.

**Test.** `ViewStoriesTest.twoKeysOfOneHashEachHaveTheirAlertsOnce` searches for such a pair.
