# A look-up without `sent` failed if the event's first copy was lost

**Found by.** An independent tester of the core, by reading. It was not shown on real processes.

**How it showed.** With an owner that answers that the copy before a repeat lay in lost windows, the HTTP call ended in a `NullPointerException`.

**Cause.** `ReadCalls.event` assumed that only a look-up with `sent` gets that answer.

**Fix.** It gives the 404 with the code `incomplete`, and `looked_from` is the start of the lost windows. It costs nothing.

**Test.** `ScriptedOwnerTest.aLookUpWithoutSentWhoseFirstCopyWasLostSaysSo`.
