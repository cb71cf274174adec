# A full disk behind a slow link took all entries again

**How it showed.** Of three nodes, one declined entries with 58 MB free. Its link was slowed by 1 s for 12 s, and its disk filled to the last byte. After a healthy node's restart, no final or receipt came.

**Found by.** An independent tester, on real processes, who attacked [the earlier fix](full-disk-takes-declined-entries-at-a-restart.md).

**Cause.** The full node alone judged whether it was needed. It was in touch with nobody, so it took everything. The home saw a quorum without it, and refused nothing.

**Fix.** The leader judges by the same rule, and sends it no entries while it is not needed. It then lets it skip. The follower still declines too, since its leader hears of its disk a round trip late.

**Test.** `DiskTroubleTest.aFullDiskIsSparedThoughItsLinkIsTooSlowForItToKnowThat`.

**Cost.** The leader looks at one more flag before it sends entries.

**What was left.** Whenever another holder pauses or restarts under load, the full one [takes what was under way](pauses-use-up-a-full-disks-reserve.md): 7 to 8 MB for a restart in the tester's run, archives included. A later fix gives that back.
