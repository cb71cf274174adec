# An empty node carried a rehearsal's changes to the real cluster

**Found by.** Reading, and then a simulated story.

**How it showed.** An empty node got one greeting from a rehearsal, and then met the real cluster. Both real nodes took the rehearsal's `keep` of 20 s.

**Cause.** A greeting brings changes, but not the records that make the sender another identity. The node then showed those changes under the parent's identity and epoch.

**Fix.** A node takes another identity's changes only after its records. The exception is a list with further members, without which it might know nobody who could send those.
It then does not save the list, and shows an epoch that no cluster has, so peers send it their records and ignore all else. If the other identity never answers, status asks for a restart, which drops the list.
Saving the identity with the list was the other option. But one greeting would then have cost the node its folder.

**Test.** `NewIdentityTest.anEmptyNodeCarriesNoChangeOfARehearsalToTheRealCluster`.
