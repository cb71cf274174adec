# After a loss of older history, an export counted a resend whose first copy was lost

**How it showed.** The cold store lost the lane's and the archive's objects around a payment of 1,200, which had been resent 17 s later. After the loss was accepted, the resend's window was still served as final, with 5.
`export` gave it as final with 1,205, and the audit failed the sound cluster.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** [The replay from archives](export-gives-short-sums-for-finals.md) took every stored window to have the lost copies. But owners store incomplete windows too, which they compute without them.

**Fix.** In the times of lost entries, an incomplete window counts as absent. So the windows that depend on it are exported as incomplete, and not compared.

**Test.** `ColdAuditTest.aRepeatWhoseFirstCopyIsLostEverywhereIsNotReplayedAsFinal`.

**Cost.** An export calls up to two horizons incomplete that the cluster serves as final.
