# Broken links, and restarts while a holder is away

**Problem.** A holder that starts waits to hear from both others, since its own disk may be old
([replication.md](replication.md)). That stalled all finals in two ways: for as long as one link between
holders was broken, which we met [on 100 machines](real-machines.md), and for as long as one holder was
down. 13 of the first 14 stories in `BrokenLinksTest` failed.

The way round described here has since been replaced by [one for all messages](forwarding.md). Also, a lane no longer does without an absent holder after 30 s: [never-shrink-a-quorum.md](never-shrink-a-quorum.md) says what has changed since, and why.

## A way round

We had meant the third holder to pass on what it knows of the others. But what it knows may be from before
the start, so that needs a second proof of freshness. Instead it passes on **the messages themselves**,
unread and unchanged (`Ways`). Entries go that way too, or the holder would start and never catch up.

Each message says by which way its sender hears the receiver, and the receiver sends by that way. After
600 ms of silence, reports try all ways: the other holders, and one node outside. That makes three ways with
no link in common, so a lane survives any two broken links. Silence is the test and not delay, because a
second stream beside a busy one is how [the feeds' storm](real-machines.md) began.

**Why it is safe.** The protocol already allows any message to be lost, late, repeated or overtaken, and a
detour does no more than that. Boot ids and echoes are written by one end and checked by the other, so a
report that came round is exactly as fresh, and fences exactly as much, as a direct one. The node in between
keeps no state and gives no opinion. So there is no new rule, and no plant.

A third of the chaotic seeds now break one or two links for good, and the cluster must recover from all its
other faults without them. That, and one-way cuts among the faults that must be tolerated, found
three more stalls:

- **A lane never got home.** The last entries took a long way round, and the news of the home's term took
  a short one, through the third holder. The home fenced off the entries that it needed, and lost the
  election, every 1.7 s. Now only the home is told, for half a round trip.
- **A leader that did not know the time.** A home that reached its holders, but too few regions to check its
  clock, led its lane and never moved the frontier. Now it says so, and leaves the lane to another.
- **A relay that heard nobody, but could still send,** kept its owners waiting: finals took up to 2.5 s in
  2 of 800 seeds, once one-way cuts were held to the 2 s limit. Now it falls silent, and is replaced.

After these fixes, 2,500 new seeds found nothing. On six real processes, a node that was emptied behind a
broken link was ready 1.2 s after it first answered (one run).

## While a holder is away

The pledge that this section describes has since been [replaced by changes of holder](changing-holders.md).
The argument that one of two stalls must remain still stands.

Say that C is away, B restarts, and A has led all along. Doesn't A hold everything? It can't know:

1. A is paused, or B's messages to it are lost. B and C elect one of themselves, and confirm events.
2. C is cut off. B stops, and comes back with an older disk, which is within our limit of one.
3. A wakes, still leading, and hears B.

A and B see just what they would after a plain restart of B. If they go on, the events of step 1 are lost.
`PledgeTest` tells this story. So **no rule allows both** that B and C go on without A's leave, and that A
and a restarted B go on without C. One of the two has to be given up:

| option | why not, or what it costs |
|---|---|
| Never go on without C (as before) | While a region is out for hours, any restart among its neighbours stalls all finals until it is back |
| A lease: B waits so long before it votes for another | A saved event would depend on timers |
| B takes leave of A when it is stopped | It does not help a crash, and we have [no orderly shutdown](starting-nodes.md) |
| **B pledges to A, once C has been away for 30 s** | If A fails too, C's return alone does not end the stall |

We chose the pledge. Its stall ends when A is started or replaced, which an operator can do, whereas the old
one waited for C. The 30 s keep short faults in quick succession as they were. It is a judgement, and decides
only *which* stall we risk.

**The rules** (`Pledge`), for three holders:

1. A pledged B exchanges no vote, entry or acknowledgement with C.
2. A accepts the pledge only once it has B's term on its disk, and its log covers B's log and B's floor.
   From then on its reports to B vouch.
3. A boot of B whose first report from A vouches is admitted, with A's log as its floor, and is pledged too.
4. When C answers again, B asks for its pledge back. It keeps rule 1 until A has answered that it let go.

**Why it is safe.** Hearing from C served to recover what B had told C and forgotten. What B did before the
pledge, A covers by rule 2. What it did afterwards, it did with A, by rule 1, so A has that too. No boot of B
can slip in between and work with C: it is admitted only on a report from A, which binds it by rule 3, or on
C's vouching, and by rule 4 at most one of the two holds its pledge. If A restarts it holds no pledge, until
it accepts one afresh. So nothing is on disk, where it could be rolled back, and no step rests on a timeout.

Most seeds shorten the 30 s to 2 s or less, and the fault `CHANGING_PARTNERS` plays the story above.

| rule taken out | found by |
|---|---|
| 1 | 8 of the 169 seeds with that fault, among the first 1,000 |
| 2 | a story; we did not expect chance to find it |
| 3, the inheritance | a story, likewise |
| 4 | 6 of those 169 seeds |

Our own first version could pledge to both others at once, and then took entries from neither. It
stalled about 20 of 800 seeds.

On six real processes without load, one run: with London killed 33 s before, finals resumed 1.5 s after
Frankfurt was started again, 1.1 s after it was started with an empty folder, and 1.6 s after Virginia was.
With London killed 3 s before, they waited for London.

## The lanes' part of a restart

After a power cut of all nodes, finals took about 7 s on real machines. In the simulation (six nodes, 100
seeds), every lane commits again 410 ms after the logs are open, and all are home after 510. With a broken link
the first is 1,075 at the median and 1,375 at most. So the lanes have little to give, and we changed nothing.

## Limits

- If C goes and B restarts within 30 s, or A and B are down at once, finals still wait for C.
- A lane that commits by a detour is slower by that much, and so is every final.
