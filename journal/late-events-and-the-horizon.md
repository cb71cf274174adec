# Late events and the horizon

**Problem.** A final window can't take another event, and nothing may be dropped in silence. So
somebody must decide that an event is too late, and every node must come to the same answer.

**Options.**

| Who decides | Why not, or why |
|---|---|
| The owner, when the event reaches it | Three owners see three arrival orders. The producer already has its receipt. |
| Nobody: file it in a window that is still open | The window would depend on arrival, so a replay could differ. |
| The node that takes it in, before the receipt | One decision, made once, and the producer hears of it. **Chosen.** |

These were argued, not measured: the first two break the contract at any speed.

**How.** A lane's frontier is written in the lane, after the events that it covers, so whoever
leads next keeps the promise. An event behind it is refused with `frontier-passed`; one more than a
horizon old with `past-horizon`. Holds and `grace` keep the frontier back, and results pay for it.

**Where the contract is silent, we took the safe side.**

- "A horizon ago" is measured from the clock's `earliest`, the same edge that the frontier follows.
  So with `grace = horizon` no event inside the horizon can meet `frontier-passed`.
- An event with both a stamp and `sent` is refused unless the two are within a horizon of each other.
  That is what keeps all copies of one event within two horizons.
- A hold whose `from` the frontier has already passed is refused (409), not quietly weakened.
- A hold lapses one horizon after it was last set, and never keeps the frontier more than a horizon
  back. Holds live in the node's memory. If the node fails, another holder moves its frontier on, and
  the producer is told `frontier-passed`: a dead node's hold must not stall every window for 30 s.

**A trap.** Events wait a few milliseconds between being stamped and being appended. In that time
the node can lose its lane and get it back, with a further promise made by another holder.
`LaneWriter` therefore checks the draft against the promise again as it appends.
