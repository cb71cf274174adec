# A seed asked for finals while their only entries were in a store that was out

The check was wrong here, and the nodes were not changed.

**Found by.** `./tidemark simulate --seeds 5080 --cold` at 48c0db3ce: finals did not resume within 30 s of `ACCEPT_LOSS`, and waited for "entries 1 to 364 of virginia-2's lane".

**How it showed.** All ten disks were emptied, so only the cold store had those entries. We logged each job of `ColdSync`, and let the run go on.

| Time, s | |
|---|---|
| 28.3 to 36.0 | The store is down. The command begins at 28.8, and its record needs the store |
| 39.4 | The last record is in force |
| 40.0 to 41.4, 46.1 to 54.1 | The store is slow. The simulation charges a job all its calls at its start, so node 1's first two reviews last until 48.7 and 58.3 |
| 57.5 to 65.3 | The store is down. The limit ends at 58.8 |
| 66.4 | Finals flow on all nodes, 1.2 s after the store's return |

**Cause.** `GoneCommand.awaitFinals` counted all of its 30 s, though the store was slow or down for 18 of them. No promise has finals flow without their entries.

**Fix.** The limit is still 30 s. Only if a node then says that finals wait for entries which no running node has, the time in which the store was slow or down is added. A stall with any other reason, or under any other word, fails as before.

**What is left.** A node reviews its series one at a time, which adds to [the wait for a slow store](slow-store-prolongs-a-loss.md).

**Test.** `ResumeLimitTest`. One story has the store down for 40 s. In the other it is down for 5 s and useless after that, and the check fails after 35 s.

**A second reading.** An independent tester read the change. Stalls in which no node waits for entries are judged as before. It is looser than it need be in two ways.
If one node waits for entries at the limit, all nodes get the added time, whatever they wait for. And a store that stays down keeps the check from ever ending.
The manual says that no final waits for the store, and does not name this exception.

**Made stricter.** The time is now added only if waiting for such entries is all that any stalled node complains of, and at most a minute is added. `ResumeLimitTest.aStoreThatStaysDownFailsTheCheck` shows the limit.
To ask that every stalled node names the entries was too much: a node that owns none of those finals stalls without a complaint. And seed 5080 has nodes that say they are still joining, which they can't finish without a frontier. The manual now names the exception.

## A reading of the stricter check

An independent tester compared the two checks. Every run that passes now passed before, and the limit of 30 s is the same.
