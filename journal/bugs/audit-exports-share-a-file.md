# The audit wrote both exports to one file, and exited with 0

**How it showed.** `audit --records o --results ./o`, or the same with a link, wrote each export over the other, and reported success.

**Found by.** A tester who attacked the command line.

**Cause.** The check that the two differ compared their names.

**Fix.** `Audit` asks the file system whether they are one file, and exits with 2 if so. It asks before it opens them, which spares an earlier export,
and again afterwards, since two names of a new file can be compared only once it exists. That file is left empty.

**Test.** `AuditTest.twoNamesOfOneNewFileAreRefused` and `twoNamesOfAnEarlierExportAreRefusedAndItIsKept`.

**Cost.** None.
