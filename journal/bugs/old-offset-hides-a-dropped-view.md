# Places that 0.2.0 had kept hid a dropped or replaced view

**How it showed.** After an upgrade, a view was dropped and made again. A stopped source of 0.2.0 resumed without 2 of 4 alerts, and an HTTP id without a key got no 404.
A source on a daily view had no offset yet, and skipped 3 of 4 alerts when its view was replaced.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** Such an offset is stored under its view's identity, which a drop takes out of the schema. Such an id names no view.

**Fix.** A dropped view now stays readable, so an id or a source without an offset just goes through it: such a source starts with the first version of the name.
That leaves the views that an earlier release dropped or replaced, which the schema records. An id without a view is refused if its time lies in a dropped one. A source without an offset fails until `tidemark.from` is set.

**Tests.** `AlertOffsetsTest`; `AlertsGapTest.aSourceWithoutAnOffsetWritesTheAlertsOfAViewThatWasReplacedOrDroppedMeanwhile`; `RecordedViewsTest`.
