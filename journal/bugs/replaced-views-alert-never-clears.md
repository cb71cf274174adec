# A replaced or dropped view left its keys raised

**How it showed.** A key was `certain`, and its view's `WHERE` was changed. A reader from 0 got that alert and never a `none`, though a read of the key gave `none`. So a blocked card stayed blocked.

**Cause.** Each view's first alerts were changes from `none`, and nothing followed a view's last window.

**Fix.** The new version's first alerts are changes from the old one's last grades. If the key differs, or the view is dropped, each raised key gets a closing alert. See [view-versions](../view-versions.md).

**Tests.** `ViewVersionsTest`, `ViewCallsTest`, `ViewAuditTest`, and the simulation's subscribers, which follow names.
