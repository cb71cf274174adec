# A node copied its history by a long detour, though a nearer node had it

**How it showed.** Frankfurt's disk had stalled for 42 s, and its link to London was broken for good. 30 s after the other faults had ended, it still lacked entries of three lanes.
It was copying them all the while, from London by way of US West, at 309 ms for each request. Virginia had them too, and answered in 100 ms.

**Found by.** The simulator, seed 9611326.

**Cause.** `Sources` chose the nearest node by the cluster file's round trips alone, in which London is 20 ms from Frankfurt. A series is copied one request at a time, so the round trip sets the pace.
Nothing was lost, but the node was `whole` late. It had been so since messages first went round broken links.

**Fix.** A source's round trip includes its detour (`Network.detourMicros`), as that of a lane's peer already did. So does the time that it is given to answer.

**Test.** `HistoryTest.aSourceBehindABrokenLinkIsAsFarAwayAsItsDetour`.

**Cost.** While a link is broken, history may come from another region than before. Nothing changes otherwise.
