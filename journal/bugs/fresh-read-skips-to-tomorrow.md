# After a daily view was replaced, fresh reads gave tomorrow's window

**Found by** an independent tester of views.

**How it showed.** A daily limit got another `WHERE`, and ten payments of one card followed. Every fresh read counted only the payment in hand, in a window that began in 11.5 hours, so the limit stopped nobody until midnight.

**Cause.** `FreshCount` took no time before the view's `from` for the present. With equal steps that is the old version's next edge. The rule was also `never` before `from`.

**Fix.** The present is no earlier than the statement's beginning. A step that an earlier version still has is graded, provisionally, by the rule of the new view's first window.

**Cost.** None.

**Test.** `ViewShapePairsTest`, which reads every new version fresh.

## A second reading

In two runs of random replacements under faults, with `grace`, all 738 fresh results were of the present. So they were in a folder of 0.4.0 whose hourly views were waiting for their switch.
