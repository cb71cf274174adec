# While an added node had not been started, no node was whole and no removal ended

**How it showed.** A node was added and not started. Another died and was removed, but stayed `leaving` for ever, and `members remove` waited without end.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The joiner's lane had never been founded, but three checks of `whole` counted it as missing. A node is retired only when the others are whole.

**Fix.** A joining node's lane counts for the other nodes only once it has run: in `Node`, `ChunkRules` and `LaneDirectory`. It has no events before it is activated.
The `whole` of `GET /v1/members` no longer waits for a joining node that does not answer.

**Test.** `UnfinishedChangesTest.nodesAreWholeAndARemovalEndsThoughAJoinerHasNotBeenStarted`.

**Cost.** Nothing.
