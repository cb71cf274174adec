# The salvage left out an owner that had started during the stall

**How it showed.** An event showed in an owner's provisional answer just before the operator's word, and was missing from the incomplete window afterwards.

**Found by.** The simulated disasters: one of 1,000 seeds.

**Cause.** A relay's backlog had fed the event to an owner that had just started. Only owners with a frontier were asked for their events.

**Fix.** Every usual owner is asked, and one without a frontier gives what it has been fed (`Snapshot.salvage`). A later seed showed the same for an owner that was in the midst of a snapshot, whose shards the freeze had closed. Those are now read too.

**Test.** Only the seeds' rule `SURVIVING_EVENTS_KEPT`.
