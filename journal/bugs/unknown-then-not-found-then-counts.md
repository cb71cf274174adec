# After `Unknown`, a look-up said "not saved", and the event then counted

**How it showed.** A client's packets were dropped for 29 s, with `horizon=2m`. `send` ended as `Unknown`, and `findEvent` with the receipt's `sent` was empty, which the documents called "not saved".
25 s later the kernel sent the closed connection's bytes again, and the event counted.

**Found by.** A tester, on real processes.

**Cause.** A node takes a copy until a horizon after its `sent`, however long that lay in a socket, a proxy or a paused node. A look-up's answer only said "not saved so far", and nothing told that from "never".

**Fix.** The owner's `NotFound` gives its frontier, and is *final* if that is over a horizon past `sent`. No clock or timeout is involved. Over HTTP the 404 comes as promptly as before, and has `final`.
`get --event` exits with 4 for a final one. Java's `findEvent` is empty only for a final one, and fails with "not saved yet" before.

**Test.** `LookUpsTest.aDenialIsFinalOnlyOnceTheFrontierIsOverAHorizonPastSent`, `FindEventTest.theAnswerIsNotEmptyWhileACopyMayBeOnItsWay`, `ReadTest.aLookUpSaysWhetherACopyCanStillBeSaved` and
`CommandsTest.getTellsAnEventThatNeverWillBeSavedFromOneThatMayBeOnItsWay`. The simulation checks that no copy is ever saved that an answer has ruled out.

**Cost.** `findEvent` for an absent event fails until finals are a horizon past `sent`. A 404 that is not final has `retry: true`. A script that took exit code 3 for "no such event" now gets 4 with an old `--sent`.
The answer has 9 more bytes between nodes and in the binary protocol, whose version stays 1, so clients and nodes must be of the same build.
