# An audit that could not write its export exited as if it had found damage

**How it showed.** `audit --records /dev/full` exited with 1, the code for damage. The documents give 2 to an audit that could not finish.

**Found by.** A tester of the operator's tools.

**Cause.** `SourceOptions` gave 2 only for misuse and a store that can't be reached. Any other failure to read or write got the 1 of all commands.

**Fix.** Such a failure gives 2 unless damaged history caused it. `export` and `checkpoint` share that code.
A standard output that can't be written still gives 1, as in every command.

**Test.** `AuditTest.aFullDiskIsNotReportedAsDamage`.

**Cost.** None.
