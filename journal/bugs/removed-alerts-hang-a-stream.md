# A stream of alerts whose place had been removed could wait for ever

**Found by** an independent tester of the promises, by reading, after a Java stream had given nothing for 285 s under a short `keep`. That run was not repeated, so it is not sure that this was its cause.

**Cause.** As in [removed-window-reads-as-zeros](removed-window-reads-as-zeros.md): an owner's "nothing yet" beat the others' "removed", even after that owner had died. The first fix kept this for alerts on purpose, since an owner may be computing them again.

**Fix.** "Removed" is put off only for as long as some owner's `complete_before` moves.

**Test.** `HedgedReadsTest.alertsAreRemovedOnceNoOwnerComesAnyNearerToThem`.
