# Never shrink a quorum

**Problem.** At dee1ede a lane could split, so that saved events were lost and finals differed. We knew of one way, and had
written it into the guarantees as an exception: a lane with two holders, a replaced process, and a lost disk. An outside review
found three more, with reproductions. A restored backup revived an old configuration. A replaced process split a lane of three once
a former holder had been emptied. And a true `--gone` made a node that was cut off force its stale configuration, which lost
105 of 275 committed events (their figure, not our own).

All four have one cause: **an old configuration comes back to life, because every node that knew better has forgotten or is not asked.**

## Options

| Option | Verdict |
|---|---|
| Keep lanes of two, and make a third node their witness | A witness that must answer at each start is a third voter without a log, so it stalls just as often, and is a second mechanism |
| Never count the answer of a blank node | It stops an emptied former holder, but not one that was restored, which is not blank |
| Open every lane on every node (the review's prototype) | Right, but 400 lane logs and their timers on each node |
| **Always `replicas` voters, and every node learns every lane's membership again before it is whole** | Chosen |

The price of the first rule is a stall that dee1ede avoided: with a node down and no spare, a second node's restart waits for the
first, or for `--gone`. The price of the second is three small questions for each lane at each start, and one file of about 50 bytes
for each lane. They are asked 16 lanes at a time, every 350 ms, because a start that asked all at once would open 400 TLS connections.
At that pace it still did, so all but the first 48 are now asked [more slowly](failing-over.md).
By that arithmetic a node of a cluster of 400 is whole about 9 s after its start, and it is ready no later than before.

The plan was one message to each node. We reuse the hello instead, which is one for each lane and voter, so there is no new
message, and broken links are gone round as for any hello.

## What the model found in our first design

The design was attacked with the model while it was being built. Each of these would have passed the review's reproductions.

1. **"Settled" used two quorums,** one that had the entries and one that had the configuration. A learner's old report could make the
   first, after which the learner was emptied. Now one quorum must have both.
2. **A replaced learner was never silenced,** since its replacement takes no part in that lane. It could be made a voter later.
   We considered a table of every node's newest process in every lane, which is 2.4 kB in each message that carries a membership.
   Instead the replacement fences what it finds while it fills its directory, and a learner checks its own lane after it has claimed.
3. **A replaced process could be one of the quorum that fills a directory.** Its answer no longer counts.
4. **"The first survivor forces" was not one node,** since two nodes may know different configurations. The forcer now follows from
   the layout and the operator's word alone.
5. **A process that restarted as a voter and hung** could claim above the fence. A claim above a fence now needs the check too.
6. **Two learners could take one number,** and a holder kept to the first that it heard of. The loser, on finding itself a voter, skipped the
   check. Now both are fenced, and a claim that was made as a learner always needs the check.
7. **The check could be answered by the very disk that had just been restored.** Only voters that have been admitted now count.
8. **A learner that was never admitted could still be a witness for a restored voter,** once it found its node among the voters. It now fences itself.

## Forcing

At dee1ede any node whose own configuration had no quorum left forced a new one, after 2 s without a leader. That timeout stood in
for knowledge. Now only `--accept-loss` forces, and the forcer first hears from every member that was not named. That can wait for
ever on a silent bystander, so status names it, and the operator starts it or names it too. We preferred that to asking only the
likely holders: a lane can move anywhere.

**Wrong guesses.** We expected a node that holds none of a lane to be able to judge from its own state whether the lane is lost. With
the command repeated every second, it would have forced a healthy lane again and again, once the named nodes were back with empty disks
and held it. The decision now rests only on fresh answers. We also let an acceptance lapse at the next commit, and a last acknowledgement
that was still on its way cancelled it.
