# Under a hold, the audit still called a newly added node damaged

**How it showed.** A producer kept a hold 20 s back. An added node died just as it became active, and `audit` exited with 1: "it has logs, but no stored finals at all".

**Found by.** A tester who attacked the fix of [audit-fails-on-new-owner](audit-fails-on-new-owner.md), on real processes.

**Cause.** The audit held the node's own lane, which runs at the true time, against the time of the change, which a hold keeps back. The 15 s were over before the node knew that it was an owner.

**Fix.** The node must also have saved, in `progress/stored`, that others had stored finals up to 5 s (times `pace`) after the change. A hold keeps both of those times back alike.

**Test.** `NewOwnerAuditTest`, which also has a node whose finals were all deleted under a hold.

**Cost.** An added node that has lost `progress/stored` with all of its finals is not named. Every window is still required of some folder.
A node is still named if it dies before its first final, but after the others have come that far and it has saved that, as when a hold is lifted just then.
