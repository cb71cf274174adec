# The lane of a joiner that was removed could stop a node, or pass for one at risk

**How it showed.** Under random calls of an operator, on four real nodes, one stopped with `IllegalArgumentException: -1`. A node had been added and never started,
was declared gone with `accept_loss`, and was removed a second or two later. If it was removed at once, a sound node stayed not ready instead, until it was restarted.
And if the joiner had founded its lane before it was removed, a later `--gone` for one lost disk named that lane as at risk, and asked for a loss to be accepted where there was none.

**Found by.** Not recorded. It showed under random calls of an operator, on real processes.

**Cause.** Such a lane has no holders, and no longer ticks. But its copies stay open, and were still asked what they wait for and what they risk. So an accepted loss never lapsed, and was worked out for no seats.

**Fix.** An accepted loss lapses when its lane is abandoned, and such a lane neither blocks nor is at risk.

**Test.** `AbandonedLaneTest` shows all three.

**Cost.** Nothing.
