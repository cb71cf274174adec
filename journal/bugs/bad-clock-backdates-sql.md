# A new `HAVING` graded windows that had ended before it was sent

**Found by** an independent tester's checker, once, in a stall. Another tester then showed it at a node whose clock had jumped: with `grace=8s`, a new rule cancelled the alert of a window that had ended seconds earlier.

**Cause.** A statement takes effect at its node's clock, but no later than a horizon after its place in the lane, which was the lane's frontier. Each half could lie in the past. A node without a trusted clock gave no time at all, so the frontier counted.
And a frontier can be over a horizon behind: in a stall, under a hold at its limit, or with `grace` equal to `horizon`.

**Fix.** A node that distrusts its clock takes the time on which the others agree, and gives 503 if it knows none. `Ingest.propose` places a statement no earlier than a horizon before that time. How saved statements are read is unchanged, so no `since` moves in an upgrade.

**Tests.** `TroubledNodeTest.aViewBeginsAfterItsStatementThoughTheNodesClockIsWrongAndTheFrontierIsBehind`, and `ViewEdgesTest.aNewRuleGradesNoWindowThatHadEndedWhenItWasSentThoughTheFrontierIsFarBehind`.
The stall in which it first showed was not repeated. The second test forces the same cause with `grace`.

**Cost.** While the frontier is over a horizon behind, a statement is judged only once that has caught up so far.
