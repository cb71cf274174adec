# A lane began a second time when its cluster got its identity late

**How it showed.** A cluster of format 8 had entries, but had stopped before it agreed on an identity. All holders of one lane then lost their disks.
If the other nodes' news of that lane came later than the new identity, the home founded it again, and its saved events were missing from it.

**Found by.** Reading [the shortcut for founders](../founding.md#a-thousand-nodes). No release has it.

**Cause.** A process that had seen the identity drawn took itself to be older than every lane, and asked only its lane's holders. Here the lanes are older than the identity.

**Fix.** Each consent says whether its node has entries. Whether none had any travels with the identity, in memory only, and the shortcut needs that word (`ClusterIdentity.sawFounding`).
A node that gets the identity from a restarted peer asks every member.

**Test.** `FoundingTest.aLaneIsNotBegunAgainWhenItsClusterGetsItsIdentityLate`. Its first version lost no message, and passed without the fix.
