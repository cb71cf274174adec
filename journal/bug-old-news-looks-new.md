# Old news of a dead node looked new

**How it showed.** A node was paused, another died, and an operator declared that one gone. When the first woke, a third node forgot the declaration.
And with one node behind a link that was slow by a second, a dead node was not yet away after 7 s.

**Cause.** Gossip says how long ago each node worked, and the receiver dated that by the usual round trip. What had waited in a queue was passed on as fresh, and over a slow link it went round and round.

**Fix.** A node also keeps when each peer *surely* worked. For an answer it takes off all that the round trip was longer than usual. For a question it takes off its own last pause,
or the delay that its latest answers had. Only that time is passed on, and only that ends a declaration. A delay of up to 300 ms is let pass.

**Tests.** `OldNewsTest`.

**Cost.** A node behind a link that is slow by seconds can count as away sooner, for nodes that hear of it only through others.

**Left.** The node that got the news late may itself count the dead one as back for some seconds, which only moves work. A delay that no clock of the receiver shows, as in a suspended machine, is not taken off.
