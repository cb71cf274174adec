# The Java client's reads never gave up a connection that had silently died

**How it showed.** A client read one result at a time. Its connections were then dropped without a word, as by a firewall that forgets them. Every read failed from then on, though every node was well and a new client read at once.

**Found by.** A tester, on real processes.

**Cause.** A connection is closed after 20 s without a reply. A read withdraws its call after 4 s, and the next call began the count again.

**Fix.** Only the time in which no reply is owed is left out of the count (`NodeConnection.call`).

**Test.** `NodeConnectionTest.aSilentConnectionIsClosedThoughEachCallIsWithdrawnSooner`.

**Cost.** Reads still fail until the 20 s have added up. A sound connection is opened anew if 20 s of calls in a row were all withdrawn unanswered.
