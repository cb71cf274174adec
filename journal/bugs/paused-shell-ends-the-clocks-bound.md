# A node never asked chronyd again once its shell was paused

**Found by.** An independent tester of [the fix that runs `chronyc` through a shell](java-update-stops-all-ingest.md), on real processes.

**How it showed.** The shell got SIGSTOP. After 35 s stamps were 14 ms wide in place of 0.3 ms, and nothing was logged. At that rate the node refuses events after about 20 minutes.

**Cause.** The time limit killed only the shell's children. The node then still waited for the shell's word.

**Fix.** After twice that limit the shell is killed too, and the next poll starts another.

**Cost.** None.

**Test.** `CommandShellTest.aShellThatIsPausedIsReplaced`.
