# One record with a bad name stopped the Kafka sink's offsets for good

**How it showed.** A record whose key was not ASCII was stamped a little ahead, or was delivered again under a note of refusals. It got no dead letter, and its partition's offset never moved again.

**Found by.** A tester, on real processes.

**Cause.** Only nodes checked names, and such a record is not sent but looked up. The look-up gave `Invalid`, and was repeated without end.

**Fix.** The task checks the key and the id as it reads a record, so it is `malformed` before anything else is judged.

**Test.** `EventRecordsTest.aBadNameIsMalformedBeforeAnythingElseIsJudged`.

**Cost.** Such records are in no node's count of refusals.
