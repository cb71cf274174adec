# A forged view with an unknown key column halted a node without saying why

**Found by** the fuzz target `peer-messages`, at 5bc94471. Only a peer that does not run this software sends such a message.

**How it showed.** The node halted by an `ArrayIndexOutOfBoundsException`.

**Cause.** The numbers of a view's key columns were not held to the schema.

**Fix.** `ViewShape.outline` does that. The node still halts, [as on any malformed view](forged-view-halts-without-a-reason.md), and says why.

**Test.** `RegressionTest`, with `fuzz/findings/peer-messages/key-of-unknown-column`.
