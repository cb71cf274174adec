# An accepted loss that is repeated without `run` may be recorded again

**Open.** No wrong answer is known. `recover` always names its run, so only a program that makes the HTTP call itself is affected.

**How it showed.** `LossWithColdStoreTest.backupsGoOnFromTheEndOfTheStoreAndLearnOfTheLossesSince` told its word three times with no run, and got three records. The last two ended no lane. That story now names its run, as the command does.

**Cause,** by reading. Only a word with a run is held to one record, and a repeat that meets a node which is still frozen asks for one. Each record makes all members stand still, and restarts their engines. A repeat could also accept a further loss.

**Fix, not made.** Require a `run` other than 0 in any call that accepts a loss.

**Test.** None. The story above shows it if its first loss goes through `loseAndAccept`.
