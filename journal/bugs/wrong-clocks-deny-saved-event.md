# Wrong clocks could make a look-up deny a saved event

**How it showed.** An event had its receipt, but was held up on its way to the owners. A look-up gave 404, where right clocks gave 503. The event was not lost, and no final was wrong. Four faults each did it:

- The clock of the event's lane is 220 ms fast, which a vague third clock lets pass.
- The owner's clock is 220 ms slow, likewise.
- The owner wakes from a pause of 300 ms with both of its clocks stale.
- All clocks jump back by 3 s together, and are believed.

**Found by.** A reading of the documents against each other ([W11](../suspects/disagreements.md)).

**Cause.** An owner denied an event once it had, from every lane, an entry that was written after the look-up arrived. It judged "after" by its own clock against the time that the leader wrote in the entry.

**What was tried first.** Both times were made to need a second witness, by gossip. That cured the first three faults, but not the fourth, and a 404 took 1.1 s across three regions, where `HonestAnswersTest` allows one second.
A fixed margin is no better: the error that can go unseen grows with the widest clock and the slowest round trip, and most clocks' jump is believed up to a horizon.

**Fix.** "After" now follows from cause and effect, and no clock is read.

1. An owner that finds nothing raises a *barrier*, a number that goes to its relays with the feeds' credit. A relay raises one of its own, which goes to the lanes' holders in the same way (`Barriers`).
2. A holder asks the leader for its term and its last entry, and waits until the next entry is committed in that term (`ReadIndex`). That entry was made after the look-up arrived,
   so all that had been committed by then lies before it. A deposed leader's next entry is never committed.
3. The marks bring the number back behind those entries' events: the lowest of a row's lanes, and then of all rows. The owner searches again, and only then says 404.

Behind a one-way cut a feed goes on for 10 s though its credit is lost, and at first look-ups then gave 503 (`DetoursTest`). So credit with a new barrier goes round broken links.

This only reads the lane, and rests on its agreement and on one leader for each term, so the lane protocol and its model are unchanged.

**Tests.** `LookUpClocksTest` has each of the four faults, and `ReadIndexTest` a deposed leader. The simulator's `NO_FALSE_DENIALS` and the check's promise 60 no longer allow for clock errors.

**Cost.** The peer format changed: credit and marks carry a barrier, and `BARRIER` and `READ_INDEX` are new topics. Entries still say when they were written, though nothing uses that now.

While absent events are looked up, each feed carries one more credit in each tick at most, however many look-ups there are, and an idle feed sends its marks as often as a busy one.
A look-up with `wait` raises its barrier at once, so that the 404 does not come later. One without costs nothing if it finds the event. In simulated idle clusters over three regions:

| Nodes | Median time to a 404, before and after | Messages a second from each node, without look-ups | The same, with 100 look-ups a second on each node |
|---|---|---|---|
| 3 | 442 ms, 302 ms | 118 | 220 |
| 9 | 402 ms, 420 ms | 163 | 363 |
| 48 | 542 ms, 502 ms | 179 | 534 |
| 200 | 722 ms, 581 ms | 252 | 954 |

Within one region the two ticks that a barrier waits on its way up count for more. A feed that never catches up with its lane, as under lasting overload, may pass no barrier, and look-ups then give 503.
