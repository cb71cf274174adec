# A stream that started at a time left out the views that were replaced

**Found by** an independent tester of [the audit across a replacement](audit-fails-a-right-stream-across-a-replacement.md). `views alerts --from` gave only the present view, so the audit of that span said, rightly, that the file lacked the old view's alerts.
The Kafka source did the same with `tidemark.from`.

**Cause.** A name without a position stood for the present view, as it did in 0.2.0.

**Fix.** A time becomes a position, in the first view of that name that has a window from then on. From there it goes on like any resumed stream. The web page asks only from its view's `since`.
A reader that names no time still gets the present view, and so does `client.view(name)`, which stands for one view. `client.view(name, position)` gives them all.

**Tests.** The end of `ViewReadersTest.aPositionLeadsThroughAReplacedViewAndAllOfItsSuccessor`, and `AlertsStartTest.aSourceThatStartsAtATimeWritesTheAlertsOfTheViewThatHadTheNameThen`.

**Cost.** After a replacement, `from=0` begins with alerts that may have other columns. With `keep`, it ends with `removed` once the *first* view of that name is older than that. `DROP VIEW`, in a script of its own, forgets the earlier views.
