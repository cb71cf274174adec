# After an accepted loss, an old `*.damaged` file stopped every lane at the next restart

**How it showed.** Two journals were unreadable and the third disk was empty. The loss was accepted and all became `whole`. After the next restart no lane got a leader, for good.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each start takes a floor from what was set aside. It was dropped only in memory, and only until the forced lane had a leader. The lost journals had the votes, so the forced lane's terms began again below that floor.

**Fix.** After an accepted loss, terms resume at a round that follows from the time of the loss, and so above all earlier ones. A floor from a lower round has been given up. That also holds on a node that took no part in the forced change.

**Test.** `LostEntriesTest.whatWasSetAsideAndGivenUpStopsNoLaterStart`.

**Cost.** In a lane that has been forced, a term takes about four more bytes in messages and chunks.
