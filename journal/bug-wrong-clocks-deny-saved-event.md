# Wrong clocks can make a look-up deny a saved event

Open.

**How it shows.** An event has its receipt, but is held up on its way to the owners. A look-up gives 404, where right clocks give 503. The event is not lost, and no final is wrong. Four faults each do it:

- The clock of the event's lane is 220 ms fast, which a vague third clock lets pass.
- The owner's clock is 220 ms slow, likewise.
- The owner wakes from a pause of 300 ms with both of its clocks stale.
- All clocks jump back by 3 s together, and are believed.

**Cause.** An owner denies an event once it has, from every lane, an entry that was written after the look-up arrived. It judges "after" by its own clock against the time that the leader wrote in the entry.

**What was tried.** Both times were made to need a second witness. A leader wrote only a time that clocks in two regions had shown, and an owner waited for two regions' readings from after the arrival.
The readings came with gossip, so no message or format changed. That cured the first three faults, but not the fourth, nor can it be relied on with wrong clocks in two regions.
In the test's cluster a 404 then took 0.6 to 1.2 s instead of under 0.2 s, of the 2 s after which it becomes a 503. It was not kept.

A fixed margin is no better. The error that can go unseen grows with the widest clock and the slowest round trip, and most clocks' jump is believed up to a horizon.

**What is left.** A proof without clocks. The question would have to go up the feeds to every lane, whose leader would commit an entry after it, and the marks would have to bring that back to the owner.
Asking the leaders for their commit numbers is not enough, since an owner knows how far a row has come, and not each lane. That changes the messages of both hops, and was not built.

**Test.** `LookUpClocksTest`, with an expected failure for each fault.
