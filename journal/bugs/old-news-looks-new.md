# Old news of a dead node looked new

**How it showed.** A node was paused, another died, and an operator declared that one gone. When the first woke, a third node forgot the declaration.
And with one node behind a link that was slow by a second, a dead node was not yet away after 7 s.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** Gossip says how long ago each node worked, and the receiver dated that by the usual round trip. What had waited in a queue was passed on as fresh, and over a slow link it went round and round.

**Fix.** A node also keeps when each peer *surely* worked. For an answer it takes off all that the round trip was longer than usual. For a question it takes off its own last pause,
or the delay that its latest answers had. Only that time is passed on, and only that ends a declaration. A delay of up to 300 ms is let pass.

**Tests.** `OldNewsTest`.

**Cost.** A node behind a link that is slow by seconds can count as away sooner, for nodes that hear of it only through others.

**Left.** The node that got the news late may itself count the dead one as back for some seconds, which only moves work. A delay that no clock of the receiver shows, as in a suspended machine, is not taken off.

## The fix made working nodes count as away in a slow cluster

**How it showed.** In simulated clusters that ran only gossip, for 20 s. With 48 nodes that each stood still for 1 s in every 1.3 s, a working node was counted as away 459 times.
With 200 nodes and 700 ms more on every message, 212 times. Before the fix it never was.

**Cause.** Each node takes off the longest time for which news may have waited. If all nodes are slow, that adds up along the way, and news looked twice as old as it had before.

**Fix.** A node whose own pause or delay is over 300 ms waits three times that much longer before it counts another as away, and at most twice as long in all. Both counts are 0 again.

**Test.** `SlowClusterTest`.

**Cost.** Such a node notices a dead one up to `away_after` later. A node that is away needs news as fresh as ever to return, which is rarer while all are that slow.
