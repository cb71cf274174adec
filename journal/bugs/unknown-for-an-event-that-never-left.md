# The client said `Unknown` of an event that had never left it

**How it showed.** `AnotherClusterTest` got `Unknown` where it requires `Refused`, in one of two runs in which its JVMs were stopped for up to 2 s at a time.

**Cause.** At a batch's deadline, each open attempt made the outcome doubtful, even one that still waited for its node's greeting. That was honest, since the batch would have left after the deadline.
But the caller had to look up an event that no node had seen.

**Fix.** Such an attempt is withdrawn at the deadline, and a call that is withdrawn before the greeting is never sent.

**Test.** `NodeConnectionTest.aCallThatIsWithdrawnBeforeTheWelcomeNeverLeaves`, and `AnotherClusterTest`, which now also sends to a paused node.
