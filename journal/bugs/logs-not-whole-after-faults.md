# A node had not shown its logs whole 30 s after all faults had ended (open)

**How it shows.** In a simulated run in which nodes had been added, every node was ready and saved events again. One of them did not show its logs whole within the 30 s that the check waits.

**Found by.** The simulator, seed 13101937. That seed fails at bea6d03e too.

**Cause.** Not known.

**Not fixed.** No fix was tried.

**Test.** `SimulationTest.everyNodeShowsItsLogsWholeOnceTheFaultsHaveEnded` is expected to fail.
