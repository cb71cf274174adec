# A peer that was much farther than declared could never be dialled

**How it showed.** It was not run, for lack of a way to delay packets in the kernel. With 2 ms declared and 300 ms real, each dial is given up after 254 ms.

**Found by.** An independent tester, by reading.

**Cause.** The time limit followed only from the declared round trip.

**Fix.** Every fourth dial waits a second, and the time that a dial took is allowed for from then on.

**Test.** `ConnectTimeoutsTest`, of the rule alone.

**Cost.** The end of a partition may be noticed up to 750 ms later.
