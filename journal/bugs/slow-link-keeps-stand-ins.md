# A node behind a slow link kept its stand-in relays for seconds too long

**How it showed.** `FeedRoutingTest.aNodeWhoseOwnLinkIsSlowKeepsNoStandInsButStillReplacesADeadRelay` failed after changes that only moved its timing. With eight seeds, five had a stand-in left after 8 s, and one had at 004cedb4.

**Cause.** With 1.2 s to a round trip, each stream in turn runs out of credit and falls behind the others. The usual relay then no longer counted as level with the best, and its probation began again.

**Fix.** "Level" allows for the node's own delay, as "late" already did. All eight seeds are back to their calm streams after 4 s. The test is unchanged.
