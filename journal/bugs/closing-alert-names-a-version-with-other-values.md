# A closing alert named a version with other values that never had a window

**Found by** the author of [the fix for the other cases](closing-alert-names-a-version-without-windows.md). An independent tester showed it on a real node.

**How it showed.** Version 1 raised a key. Version 2 selected other values, and was dropped before its first window. The closing alert said version 2, and had that one's values, all empty. Its key, grade and place were right.

**Cause.** A reader took the columns from the view that it had come to, and a closing alert is given by the view that ended last. So `Heir` made an exception for this case.

**Fix.** The exception is gone. `AlertSubscription` says with each batch whose columns its alerts have, so a Java listener gets `onView` for that version, and the Kafka source builds its records from that. Positions stay in the view that gives the alerts. JSON and the audit take the names of values from the alert itself.

Letting version 1 give the alerts itself would need no change to readers. But they may have left it long before the drop, and would never get them.

**Cost.** A Java client or Kafka source of 0.4.0 can't learn this, so it is told to upgrade when it comes to such alerts. Statements of 0.4.0 keep the alerts that they gave.

**Tests.** `ViewVersionsTest.aClosingAlertNamesTheVersionOfTheLastWindowThoughTheNextSelectsOtherValues`; `ViewAuditTest.theLogsGiveClosingAlertsWithTheValuesOfTheLastWindowThoughTheNextHasOthers`; `OldViewReadersTest`.

## A second reading

On a real node, the Java client got the closing alert with the version and columns of the last window. One of 0.4.0 was told to upgrade, and so did not get that `none`. It is told so even if no key was raised.
