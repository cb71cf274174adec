# A failure of the engine in an HTTP call left the node running

**How it showed.** No input is known that makes the engine throw. With one that is made to, the call got a 500, and the node went on with whatever had been half done. The same call in the binary protocol stops the node.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** `EngineGateway` ran each task in a future, which catches everything.

**Fix.** Batches, queries, holds and operators' changes now run on the loop like any other task. One that only reads the status still fails by itself.

**Test.** `ProtocolLimitsTest.whatTheEngineThrowsForABatchOverHttpReachesTheLoopWhichStopsTheNode`.

**Cost.** Such a bug now costs a restart.
