# A stranger's TLS hellos kept nodes from connecting

**How it showed.** With 1,000 hellos open on each peer port, about 130 a second, a node that had been cut off stayed out of the cluster for as long as that lasted.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Handshakes were signed first come, first served. A hello that offers only P-521 takes 9 ms, so the queue was 9 s long, and a peer has 5 s.

**Fix.** `HandshakeThreads` takes turns between addresses (or IPv6 /64s), on both ports.

**Test.** `HandshakeTurnsTest` sends real hellos to the peer port's threads, and fails if they are taken in the order in which they came. `HandshakeThreadsTest` has the turns alone.

**Cost.** Nothing.

**Ten times the input.** With 10,000 hellos open on each peer port, the node came back at once.

## Many addresses

**Found by** reasoning: a stranger with hundreds of addresses has as many turns.

**How it showed.** Only as a delay. With hellos from 2,000 addresses on two or three peer ports, a restarted node was ready after 13.3 and 18.6 s, and without them after 11.3 s.

**Fix.** Addresses at which a node has proved its name get every other turn. The same runs then took 10.6 and 14.3 s. Each is one run. A node at a new address still waits among the strangers, so the port needs a firewall all the same.

**Test.** `HandshakeTurnsTest.aPeerThatHasOnceProvedItsNameDoesNotWaitForAStrangersManyAddresses`.
