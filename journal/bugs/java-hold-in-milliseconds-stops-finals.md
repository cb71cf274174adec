# A Java hold in milliseconds stopped finals

**How it showed.** A producer renewed `holdAsFarAs` with `System.currentTimeMillis()`. Each call succeeded, and after 12 s the frontier was 12 s behind. 0.2.0 has it too.

**Found by.** An independent tester of the core and clients, on real processes.

**Cause.** That call takes any early time for "where the frontier is", and its unit was not checked. HTTP checks it, and a plain `hold` is refused since the frontier has passed.

**Fix.** The client throws, as it does for a read. The Kafka sink passes 0 for such a time, which has the same effect as before: a record may be dated 1970, and must not fail the task.

**Test.** `JavaClientTest.aHoldKeepsAWindowOpenForEventsWithTheirOwnStamps`.
