# A closing alert named a version that never had a window

**Found by** an independent tester of first use.

**How it showed.** A view was replaced, and dropped within the same step. Version 1 had raised a key, and its closing alert said version 2.

**Cause.** Owners and the audit both took the version and the columns from the view that ended last.

**Fix.** `Heir` names the version of the last window, for both. Statements of 0.4.0 keep the alerts that they gave.
If the later version has other values in `SELECT`, the alert still names that one and has its values. The first try gave the old values there too, but a Kafka source builds its records from the view that it has come to, and could not have written them.

**Cost.** None.

**Tests.** `ViewVersionsTest.aClosingAlertNamesTheVersionOfTheLastWindow`, and `historyOfWholeWindowsKeepsItsAlertsAndItsClosingVersions`; `ViewAuditTest`.

## A second reading

On a real node, a closing alert named the version of the last window, also one that 0.4.0 had replaced. [The case with other values](closing-alert-names-a-version-with-other-values.md) was mended later, and changed how readers learn the version.
