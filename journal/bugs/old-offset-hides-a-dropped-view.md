# Places that 0.2.0 had kept hid a dropped or replaced view

**How it showed.** After an upgrade, a view was dropped and made again. A stopped source of 0.2.0 resumed without 2 of 4 alerts, and an HTTP id without a key got no 404.
A source on a daily view had no offset yet, and skipped 3 of 4 alerts when its view was replaced.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** Such an offset is stored under its view's identity, which a drop takes out of the schema. Such an id names no view.

**Fix.** A source that finds no offset looks for one under every view that has ever had the name, by the cluster's history of changes, and fails if there is one.

**Why the rest is open.** No fix is possible. A source that has stored nothing is the same as a new one, and an id with neither key nor view is the same as a plain time. So let readers catch up after the upgrade before you change a view.

**Tests.** In `AlertsGapTest`: `anOffsetThatWasKeptUnderTheViewsIdentityShowsADropToo`, and `aSourceWithoutAnOffsetWritesTheAlertsOfAViewThatWasReplacedMeanwhile`, which is expected to fail.
