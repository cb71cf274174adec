# Numbered rows from the future were refused at five a second

**Found by** an independent tester of the [leases on prefixes](../leases-on-prefixes.md), which brought it.

**How it showed.** A pipe with `--id-prefix` had 2,000 rows that were an hour ahead, as with a wrong time zone. 0.4.0 refused them in 2.8 s. Now it had got through 192 after 40 s.

**Cause.** No lease covers such a row, so each asked the cluster for one.

**Fix.** A row that is over a horizon ahead of the cluster's time, as its last answer gives it, is refused without a call. The same input takes 2.6 s.

**Test.** `PrefixClaimTest.moreSuchRowsAreRefusedWithoutACallUntilTheirTimeIsNear`.
