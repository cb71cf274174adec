# `audit --cold` failed for good after the loss of an object was accepted

**Found by.** Reading, and then shown in a test.

**How it showed.** The store lost the only copy of some entries, and the operator accepted that. Every later audit of the store reported them as damage, and exited with 1, which would hide new damage.

**Cause.** The audit excused accepted entries only where the source said that it lacked them. A manifest still leads to a lost object, so the audit tried to read it.

**Fix.** Entries that can't be read are no damage if their loss was accepted. The audit notes them, and goes on at the first entry after them, even within the same piece.

**Test.** `ColdAuditTest.objectsWhoseLossWasAcceptedAreNoDamage`. It also requires that a further lost object still fails the audit.
