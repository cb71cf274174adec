# With `local=true`, a read silently stopped waiting after 60 s

**Found by** an independent tester of reads. `wait=100s&local=true` gave a provisional result after 60 s, and the final came at 66 s.

**Cause.** An owner cuts every wait to a minute, and only hedged reads asked again.

**Fix.** `EngineGateway.LocalRead` asks again while the answer settles nothing and time is left.

**Test.** `ScriptedOwnerTest.aLocalReadWaitsOnThoughAnOwnerWaitsForAMinuteAtMost`.

**Cost.** None.
