# A closing alert named a version with other values that never had a window

**Found by** the author of [the fix for the other cases](closing-alert-names-a-version-without-windows.md). An independent tester showed it on a real node.

**How it showed.** Version 1 raises a key. Version 2 selects other values, and is dropped before its first window. The closing alert said version 2, and had that one's values, all empty. Its key, grade and place were right.

**Cause.** A reader takes the columns from the view that it has come to, and a closing alert is given by the view that ended last.

**Options.**

| Option | Against |
|---|---|
| Owners answer with version 1 and its values | This was built, and undone. 0.4.0's Kafka source throws at a value that its view lacks, and skips that alert. So readers of 0.4.0 had to be refused there, and never got the `none` |
| Version 1 with the values of version 2, or with none | A reader that chooses its columns by `version` would miss them |
| Version 1 gives the closing alerts itself | A reader in the present has gone on to version 2 before the `DROP` is made. A late one would get other ids for the same alerts |
| Readers work out the empty values | They are any expression, and the client has no code to evaluate a plan |
| **Owners answer in the columns of the view that was asked, and the subscription asks once more** | One more read for each page of such alerts |

**Fix.** An answer to `Query.Alerts` always has the versions and columns of the view that it names, so any reader can take it.
If a view closes keys before its first edge, `AlertSubscription` reads one of them at `KeyOfView.CLOSING`. That gives the version and the empty values of the last window, from the schema alone, and they hold for every key.
A batch says whose columns it has, and Java's `onView` announces them. HTTP, `views alerts` and the Kafka source all read through that subscription. The audit uses the same `Heir`.

**Cost.** That read. A Java client or Kafka source of 0.4.0 does not make it, so it gets its `none` with the newest version, as it did from 0.4.0.

**Tests.** `ViewVersionsTest.aClosingAlertNamesTheVersionOfTheLastWindowThoughTheNextSelectsOtherValues`, which also asks as 0.4.0 does, and `ViewAuditTest.theLogsGiveClosingAlertsWithTheValuesOfTheLastWindowThoughTheNextHasOthers`.
The simulator's checker demands the last window's version of every subscription.

On a real node, HTTP and this release's Java client got version 1 and its values for two keys. 0.4.0's client got both `none`s, live and late, and its Kafka source's code built their records. No broker took part.

## A second reading

On three real nodes, versions without a window were dropped: alone, two in a row, before another key, after a new `HAVING`, and with the name used again. One view had 60,050 raised keys. A node was killed just afterwards, or paused meanwhile.
Live and late readers over HTTP, and a Java reader that threw and resumed, all got the same alerts, with the version and the columns of the last window.
