# A passing lack of descriptors made a node refuse events for good

**How it showed.** With no free descriptor for 35 s, a node stopped asking chronyd. Its interval widened until it answered `clock-untrusted`, and nothing was logged.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Listing the processes threw an unchecked exception, and the executor then cancelled all later polls.

**Fix.** Background polls run as a `PeriodicTask`, which logs a failure and goes on.

**Test.** `PeriodicTaskTest`.

**Cost.** Nothing.
