# A statement was answered while a node beyond a cut would still call its field `malformed`

**Found by.** The author of [the lease](../statements-as-changes.md), who had noted the gap.

**Cause.** A node without a lease asks its lane's usual holders. Most of those may be cut off with it, just as a statement is accepted, or long after they were replaced.

**Fix.** Such a node must also lead its lane. And if finals stall while the answer is awaited, the answer is 503, unless every member or half of its holders have the statement.

**Test.** `StatementsTest.aStatementIsNotInForceWhileANodeBeyondACutWouldVouchForTheOldSchema`.
