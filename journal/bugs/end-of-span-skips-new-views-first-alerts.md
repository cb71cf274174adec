# A stream with `to` skipped the first window of a view that replaced its own

**Found by** an independent tester of the fix for [replaced views](replaced-view-never-grades-its-last-windows.md), which caused it. The stream said `end`, and no stream from its id gave the new view's first alerts.

**Cause.** The old view's last window and the new one's first may have the same end, and a position named no view. The last id lay behind both.

**Fix.** A position names its view ([why so](../replacing-a-view.md)), and `AlertPosition.nextView` and `within` say where it goes on. A stream does not say `end` while a later view has a window in its span.

**Test.** `ViewCallsTest.aSpanDoesNotEndWithoutTheAlertsOfAViewThatTookTheNameMeanwhile`.

**Cost.** Ids and positions are 17 characters longer. Release 0.2.0 refuses the new ones as malformed. Its own are still read.
