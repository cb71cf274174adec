# How do a view's versions meet?

Replacing a view had 30 bugs. Two were open: [raised keys never cleared](bugs/replaced-views-alert-never-clears.md), and [one window had two finals](bugs/two-finals-for-one-view-window.md).
[The old design](replacing-a-view.md) let two views share a window, cut windows short, and left HTTP, Kafka and each Java program to find the next view by themselves.
The options here were weighed by reading, only the chosen ones were built, and nothing was timed.

[Grading the open step](grading-the-open-step.md) has since changed one choice here: a last window is cut short again.

## Two times for each view

A saved view counts from `since`, and has the windows that end after `from`. Between the two it is built beside the old one. The old one's `until` is the new one's `from`, and a further statement can only bring an `until` forward, to a time after its own proposal. So no final is taken back.

A backfill is then a view whose `since` lies before its statement, and whose `from` a second change sets. A `HAVING` with a new aggregate already takes the first half of that way: it is a new saved view with the old `since`.
That ended [the state that had every aggregate of the last window](bugs/later-havings-stop-a-long-view.md). A new threshold still shares its view's state, since reading a day's events again for it would be absurd. It gets a version number all the same.

| They switch at | Against |
|---|---|
| The new view's `since` | With equal steps, nobody grades the old open step |
| The old step's next edge | A daily rule keeps its one-second successor waiting until midnight |
| The new step's next edge | A faulty one-second rule goes on firing until midnight if its successor is daily, and the successor's first result comes a day after that |
| The sooner of those two edges | This was built first. If the new edge is sooner, neither view has its window. When a minute gave way to 10 s, a payment after the statement that broke both rules raised no alert |
| **The old step's edge if the new one's is no sooner, and else `since`** | A long open step that gives way to a short one is not graded up to `since`. `sql` names that time |

## Who finds the raised keys

| Option | Against |
|---|---|
| Readers remember what they were told | A reader that resumes has forgotten, and the position would grow with the keys |
| The old view clears all, and the new one raises again | After a new `HAVING` or a backfill, every blocked card would be free for a step |
| The subscription merges both views' keys | A key that falls needs the new view's values, which is one more read for each |
| **The owner merges them** | It must have both shards. Equal keys have equal owners, so it does |

The list of raised keys needs no new state: a `Grader` grades the last window again as if no rule had come before. Like all else in a view, it is computed again for a late reader.
The price is that a new version's first alerts wait for the old one's last window. A reader who wants to leave a hopeless version behind starts later than that.

A view with no window of its own, as when it is replaced twice within a step, passes the keys on. That is the one case that `Heir` exists for.

## A closing alert's window

If the key changes or the view goes, no later window has the key. Giving `none` in the old view's next window would have been a final whose values are not those of its span. Leaving `values` out would break every reader that indexes it.
So the window is empty, its values are true of it, and it ends 1 µs after the switch. No other alert has that end, so a name's alerts keep one order, by end and key.

## One subscription

Only owners say where a version ends. The first plan had the subscription work that out from its schema, but a reader that knows one replacement and not the next would then skip to a time that the third version covers.
Now a position never moves beyond the last window that was given, and a reader whose schema is behind waits where it is. `ViewVersionsTest` resumes from every position, and from each time around each alert.

A dropped view stays readable. That removed the refusals of old ids, and the walk through the layout's history in the Kafka source.

## What old statements still need

A saved change has a mark for its rules, so history of 0.3.0 reads as it did. `RecordedViewsTest` holds that to folders and ids which that release made. The cut window and the 1 µs step back into a shared window remain for it alone.
A proposal that 0.3.0 rejected for its 8 MiB is still rejected, since the audit judges proposals again.

## The limit

Only present views count against 8 MiB. All statements still have a limit, of 96 MiB, since a node that is behind gets them in one message of at most 128 MiB, and each node rewrites them at each change. That is about 400 changes of the largest view.

## What a review found

- **A window that nobody had,** as the first table says. The simulator's model takes the time of a switch from the schema, so it could not see that.
- **With `keep` below a view's step, raised keys were never cleared.** The last window had ended before what is kept, and an owner that had restarted could not compute it again. So a drop or a replacement ended the stream with `removed`.
  Now `keep` leaves what each view's newest window needs, which is at most one step more. The test is `ViewEdgesTest.aKeepBelowAViewsStepLeavesWhatItsRaisedKeysNeed`.
- **Keys that 0.3.0 left raised stay so.** A `none` added to that history would never reach the readers who have passed it, and the others would get a different rest for the same id. The changelog has the step that releases them.
- **The open step before a shorter one is still graded by no version.** Each way to grade it breaks another rule. Its whole window ends after the new version's first ones, a cut one is no multiple of the step, and windows of the new version from before the statement would come after streams have said `end`.
  Only a backfill helps, for the events that fit the new window. Until there is one, `sql` names the time, and the changelog says how to avoid it.

On three real nodes, one name went through six statements under 0.3.0 and about twenty after the upgrade, with three kills, a drop and a kill of all.
`views alerts` and a late reader got the same 303 alerts, and so did the audit. 25 ids of this release and 13 of 0.3.0 each gave exactly the rest, and 25 reads of keys equalled their alerts.
