# After a long pause, a node confirms a move of a hold that its lane has passed

**Fixed.** No event was lost and no total was wrong. The producer's next event gets `unavailable` or `frontier-passed`, as it should after such a pause.

**Found by.** A reading of [the fix that confirms moves under another leader](hold-refused-in-a-restart.md), on five real processes at 9c09d5abb.

**How it shows.** The node with the hold got SIGSTOP for 6 s. In 4 of 8 such pauses it then answered one to three moves with 200, all within about 0.3 s, though the frontier was over 5 s past them. A new hold got 503 in that moment. 0.3.0 confirmed none in 7 pauses of 6 or 7 s.

**Cause.** The node reads what waits in its sockets from the start, so it seems to keep up with a leader that still honours the hold. `Ingest.isHeldByOtherLeader` also requires that it has led within 5 s, but measures that by `passedMicros`.
That is a lower bound, and after a pause it goes no further than the peers' old messages vouch for.

**Fix.** The age is measured by the later of that and the node's own clock. A wrong clock can thus only add refusals. On the same five real processes, 8 such pauses then gave no confirmation.

**Test.** `HoldsThroughRestartsTest.norByANodeThatHasReadOnlyTheOldNewsOfALongPause`. A plain pause does not show it in the simulator, whose node reads all that waits at once.
