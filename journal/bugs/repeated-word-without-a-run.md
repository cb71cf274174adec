# An accepted loss that is repeated without `run` may be recorded again

No wrong answer was seen. `recover` always names its run, so a program that makes the HTTP call itself was affected, and `recover` once in 2^32 runs, when it drew 0.

**How it showed.** `LossWithColdStoreTest.backupsGoOnFromTheEndOfTheStoreAndLearnOfTheLossesSince` told its word three times with no run, and got three records. The last two ended no lane. That story now names its run, as the command does.

**Cause,** by reading. Only a word with a run is held to one record, and a repeat that meets a node which is still frozen asks for one. Each record makes all members stand still, and restarts their engines. A repeat could also accept a further loss.

**Fix.** A call that accepts a loss is refused as `malformed` unless it has a `run` other than 0, and the command never draws 0. A dry run needs none.
That breaks a program which leaves `run` out, as 0.3.0 allowed. A node can't choose one for it: the word goes to every node, and only the caller knows which calls are one word.

**Test.** `LostDisksTest.aLossIsAcceptedOnlyInARunThoughADryRunNeedsNone`. Stories that call the engine directly may still leave the run out.
