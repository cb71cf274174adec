# After an accepted loss, a provisional result claims to have the lost time's events

**Open.** No fix was tried.

**How it shows.** After a restore, a view's provisional result for a window of 45 s counted 9 of 13 confirmed events, and its `complete_before` was the present. Another had 19 of 21. Both windows held the lost time.

**Found by.** An independent tester's check of a record against the promises, at 6e567325. Its earlier runs, with other seeds, had held.

**Cause, by reading.** `incomplete` only takes the place of `final`, and `complete_before` is the frontier whatever was lost. So it is for totals too, but a view's windows hold the lost time for their whole size.

**Not tried yet.** Ending `complete_before` where the window's lost time begins. Reads take an old `complete_before` for a stale owner and then ask all others, so they would need the frontier beside it.

**Test.** `ViewStoriesTest.andItsProvisionalResultShouldNotClaimToHaveThatTimesEvents` is expected to fail.
