# `audit --cold` passed a store that had lost all its history

**How it showed.** With no manifest of any lane or archive left, the audit noted that the store had "nothing yet", said that the logs were whole, and exited with 0.

**Found by.** An independent tester of the cold store.

**Cause.** A new store looks the same, and the audit gave it the benefit of the doubt.

**Fix.** If some lane has nothing there, no window can be checked, so the audit says that and exits with 2. Damage that it has found is still reported as such.

**Test.** `ColdAuditTest.aStoreWithNothingButTheDescriptionDoesNotPass`.
