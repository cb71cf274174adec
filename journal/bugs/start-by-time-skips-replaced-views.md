# A stream that starts at a time leaves out the views that were replaced

**Open.**

**Found by** an independent tester of [the audit across a replacement](audit-fails-a-right-stream-across-a-replacement.md). `views alerts --from` gives only the present view, so the audit of that span says, rightly, that the file lacks the old view's alerts.
Likewise a Java reader from `client.view(name)` gives only the present view, whatever its position. Streams with `Last-Event-ID`, and `client.view(name, position)`, give them all.

**Cause.** A name without a position stands for the present view, as it did in 0.2.0.

**Why it stays.** Serving the replaced views for `from` too is a small change, and was weighed only by reading. Programs that ask `from=0` would then get alerts with other columns, and a stream that works today would fail once `keep` has removed an old view's events.

**Test.** The end of `ViewReadersTest.aPositionLeadsThroughAReplacedViewAndAllOfItsSuccessor`, expected to fail.
