# A lost payment that had been resent was not exported, and its look-up gave 503 for good

**Found by.** An independent tester, on real processes, who went on from [the export of such a payment](export-counts-a-repeat-after-a-loss.md).

**How it showed.** The cold store lost a payment's first copy, and the loss was accepted. The resend's window stayed final, with the resend as a repeat, so the payment counted nowhere.
`audit --given-up` with the old disks wrote an empty file. The look-up said to ask another owner, on whole nodes.

**Cause.** Both took it for granted that an event counts if the cluster has any copy of it.

**Fix.** If an event's first copy is in a lost entry, the export asks the archives whether a later one counts. A look-up that finds only repeats answers `incomplete`, if the copy before them may lie in an incomplete window.

**Cost.** The export reads one stored window for each such resend.

**Test.** `ColdAuditTest.aRepeatWhoseFirstCopyIsLostEverywhereIsNotReplayedAsFinal`.
