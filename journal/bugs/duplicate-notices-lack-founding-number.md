# A replacement that met its old process took a made-up founding number

**How it showed.** A node was started on a new machine while its old process still answered. It saved a number that no cluster had, and was shut out until it was emptied again.
An old process that woke after its replacement never exited with 78. That broke P18.

**Found by.** A tester who attacked the fix of [backup-of-earlier-cluster-is-accepted](backup-of-earlier-cluster-is-accepted.md), on real processes.

**Cause.** The transport itself writes the notices that tell a duplicate process which is the newer. They passed by the network that adds the number, so their own last four bytes were read as one.

**Fix.** The transport gets them from `Node`, with the number.

**Test.** `FoundingTest.theNoticesToADuplicateCarryTheIdentity`.

**Cost.** None.
