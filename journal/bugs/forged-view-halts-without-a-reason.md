# A forged view halted a node without saying why

**Found by** the fuzz target `peer-messages`, at its 86th input. Only a peer that does not run this software sends such a message.

**Cause.** `ViewCodec` did not check that a saved view's rule is about aggregates which the view has. `AlertRule.renumbered` then failed by an `ArrayIndexOutOfBoundsException`.

**Fix.** The decoder holds the rule, and the names of the values, to the aggregates. A node still halts on such a view, as on [a forged partial](forged-partial-halts-without-a-reason.md), but as on any malformed one. The numbers and types of the columns in a view's conditions and aggregates are still not held to the schema.

**Tests.** `RegressionTest`, with `fuzz/findings/peer-messages/rule-about-unknown-aggregate`, and `SqlChangeTest.aSavedViewThatNamesAnAggregateWhichItLacksIsMalformed`.

**Cost.** Nothing.
