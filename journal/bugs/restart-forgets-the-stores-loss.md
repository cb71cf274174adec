# Given-up folders forgot at a restart that the cold store had shown their loss

**Found by.** An independent tester of [the cold store as a witness](given-up-folders-save-events.md), on real processes.

**How it showed.** Three of four disks were given up. Against the manual, the old folders were started where the survivor was silent. They read the store, and refused events.
Restarted while the store was down, they confirmed events that could never count.

**Cause.** What the store had shown was only in memory.

**Fix.** `UnknownLoss` saves the loss's time as the empty file `losses/in-cold-store-TIME`. A start that finds it takes no events, and its restarted quorums need every member. A rehearsal may have made that loss, so the notice ends:

| When | Why that is safe |
|---|---|
| Every member that is not declared gone has answered a survey, and none is frozen | One with the record would have answered with that. A frozen one may have saved it |
| The node has a record that is as late | The store would show it nothing now. An earlier record, from a stale peer, ends nothing |
| The node starts without `cold` | That is the operator's word that a rehearsal took the store |

The tester's case holds on real processes, and its nodes then took events after a restart without `cold`.

**The same mistake nearby.** A running node refused events only while a member counted as away. But one that hears few members blames itself, and counts nobody as away.
So three cut-off nodes of seven read the loss in the store, and went on confirming events. Silence for `away_after` is now enough.

**Cost.** While the file is there, a node takes no events for about a second after each start, even if all members run.

**Since then** [the lease](../the-lease.md) has replaced all of this, with its tests.
