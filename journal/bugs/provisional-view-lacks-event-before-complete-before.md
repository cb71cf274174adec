# A provisional result of a view lacked events from before its `complete_before`

**Found by** an independent tester of views. A payment was stamped from 50 ms before a whole second to 150 ms after it. A read had that second as `complete_before`, and the value 0.

**Cause.** The answer gave the time up to which the owner had taken events, by their `earliest`. But an event counts in the step of its midpoint, and the next step was not stored yet.
The simulation missed it because its checker made the same mistake: it owed only the events whose midpoints were before that time.

**Fix.** `ViewPlan.completeBeforeMicros` keeps it half of `max_uncertainty` short of the first step that is not stored. The checker now goes by `earliest`, as the contract does.

**Test.** `ViewEdgesTest.aProvisionalResultHasEveryEventThatBeginsBeforeItsCompleteBefore`.

**Cost.** A view's `complete_before` is up to 250 ms earlier.
