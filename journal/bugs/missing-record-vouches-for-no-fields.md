# A node whose record of changes was missing refused valid events as malformed

**Found by.** An independent tester of [the fix for a damaged record](long-history-of-views-is-unreadable.md), on real processes.

**How it showed.** One node had two fields and 8 MiB of statements, and started without `members/layout`. For 2 s, while it read its lane again, `/v1/fields` gave 200 and `[]`, and a valid event was `malformed`. With a damaged part in place of the missing file, it said `unavailable`, as it should.

**Cause.** Only a file that was there and damaged counted as a lost record. And that was known only in memory: the node soon saved a sound record with the first few changes, so a second start would vouch for those. The simulator reaches that moment, and one try on a real node did not.

**Fix.** A record is lost if it can't be read and its folder has any file. The new record says that it is being rebuilt, until the node knows the changes up to its latest start.

**Cost.** One byte in the head. Until then, a node says `unavailable` for a name that it does not know, even if it is a typing error.

**Tests.** `LongHistoryTest.norDoesOneWhoseRecordIsMissing` and `norOneThatRestartsWhenItHasSavedSomeOfItAgain`.
