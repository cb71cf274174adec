# After an accepted loss, a provisional result claimed to have the lost time's events

**How it showed.** After a restore, a view's provisional result for a window of 45 s counted 9 of 13 confirmed events, and its `complete_before` was the present. Another had 19 of 21. Both windows held the lost time.

**Found by.** An independent tester's check of a record against the promises, at 6e567325. Its earlier runs, with other seeds, had held.

**Cause.** `incomplete` only took the place of `final`, and `complete_before` was the frontier whatever was lost. So it was for totals, lists and look-ups too, but a view's windows hold the lost time for their whole size.
The zeros with which a stream takes back a provisional result claimed their whole window.

**Fix.** Owners lower the time themselves, so it holds on every interface.

| Answer | `complete_before` is at most |
|---|---|
| A view's result | the start of its first incomplete window of totals, less half of `max_uncertainty` |
| A result, list or event of a window that may lack events | the window's start, less `within` and twice `max_uncertainty` |
| A stream's zeros in a window with incomplete totals | 0. The Java client makes these itself, so that of 0.2.0 still claims the window |

Three real processes with windows of a minute saved two events, and were restored from a backup that had one. A key's result, `/v1/totals` and a view each counted 1.
Before the fix their `complete_before` was 15 s, 15 s and 52 s after the lost event. Now it is before the window.

| Not chosen | Why |
|---|---|
| Lower it in all incomplete windows of totals | The last two horizons lack no event, and may only count a resend. For all that time, each read of totals would look stale and ask every owner |
| Lower it where HTTP is written | The Java client asks the owners itself |
| Send the frontier in a new field | Clients of 0.2.0 could not read the answers |

**Cost.** A read of such a window looks stale, so it asks all owners. At first they all claimed the same time, which [let a cut-off owner win](cut-off-owner-wins-after-a-loss.md).
A view's values need not grow, so its provisional answer carries the owner's progress in `next`, which had no use there.

**Tests.** `ViewStoriesTest.andItsProvisionalResultDoesNotClaimToHaveThatTimesEvents`, `IncompleteAnswersTest`, `GuardedListenerTest` and `AnswerRankingTest`.
The simulator's random runs still don't judge `complete_before` near a loss.
