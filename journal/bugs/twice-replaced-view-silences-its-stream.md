# A view that was replaced twice kept its readers waiting until midnight

**Found by** an independent tester of the fix for [replaced views](replaced-view-never-grades-its-last-windows.md), which caused it. A daily view got a column, and then a step of a second.

**Cause.** The old view gave its open window unless its successor's first came sooner. The views after that one were not looked at.

**Fix.** `ViewOutline.lastEndMicros` looks at all later views of the name.

**Test.** `ViewEdgesTest.norDoesItIfAnotherLongOneCameBetween`.
