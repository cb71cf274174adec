# Every aggregate that a view's `HAVING` had ever had was computed for each new event

**Found by.** An independent tester, on real processes. 0.2.0 has it too.

**How it showed.** Only the filter of a `COUNT(DISTINCT ...)` in `HAVING` was changed, 80 times. Each new event then took 2,594 bytes in the view, against 48.
One post of 10,000 events with long devices passed the 64 MB of one instant, so the view gave no more alerts.

**Cause.** One state serves all revisions of a view, so it has all their aggregates (`MergedView`). Each got every event.

**Fix.** The aggregates keep their numbers. Each gets only the events whose stamps touch the time from its first window to its last.
The cut is by event and not by step: an event that straddles an edge enters a window with one step and leaves it with the next, and must have the same terms in both.

Owners may know different revisions, and used to compare the number of aggregates. That no longer tells whether their states fit:

| A revision | Partials | Closed steps |
|---|---|---|
| Has the same aggregates | Fit | Fit |
| Only drops some | Are exchanged only between owners that both know it. Those from before its time are kept | Fit |
| Adds one, or brings one back | Don't fit | Are computed again |

**Options not taken.** A limit on all revisions' aggregates would refuse scripts that work, and leave saved views as they are. Computing the state again at each dropped aggregate is simpler, but would delay a long view's alerts.

**Cost.** An aggregate that comes back now makes owners read a window's events again, as a new one does. Two numbers in the owners' messages have a new meaning, within peer version 10.

**What remains.** Aggregates that were all in use within one window's size still all get that window's events, and one that came back also gets the events in between. The audit still computes all aggregates.

**Tests.** In `ViewStoriesTest`, `theAggregatesOfEarlierRulesGetNoNewEvents` fails without the fix: 3.2 MB against a limit of 0.36.
`aggregatesThatComeAndGoAndReturnGiveTheSameAlertsLiveAndAfterARestart` holds the alerts to brute force, and `aRuleThatOnlyDropsAnAggregateHasNoEventReadAgain` guards the state.
On a real node the first case now takes 49 bytes for each event, and the second gives all four alerts.
