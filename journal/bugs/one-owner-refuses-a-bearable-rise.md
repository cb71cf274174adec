# One owner's pause made all nodes refuse a bearable rise

**How it showed.** On 30 machines under a steady load, 26 nodes began to refuse events within 170 ms, once. Two of the hot key's three owners were well, and by its CPU the third was just ending a replay.

**Found by.** Reading. Twelve simulated nodes then showed it, in rises to about half of their capacity.

**Cause.** In a surge, one owner's wait needed no second vote (d9366001 has that design). But a rise is just when a heap grows and pauses.
A replay can also look like a surge, since its rows come unevenly. That this happened on the 30 machines is inferred: a simulated restart did not show it.

**Fix.** A surge only [brings the votes forward](../steering-by-the-wait.md#a-second-vote-after-all).

**Test.** `OverloadTest.oneOwnerThatPausesInABearableRiseSlowsNoOtherNode`.
