# Fresh reads past the owners' capacity

**The problem.** Too many fresh reads [starved events](bugs/fresh-reads-starve-intake.md), and [nearly all failed](bugs/fresh-reads-collapse.md). The aim: at ten times the capacity, events and finals are on time, as many reads are answered as at the capacity, and the rest are refused at once.

## What was chosen

| Where | Rule | Why there |
|---|---|---|
| The reader (`FreshReader`) | Past a number of keys under way, a call is refused whole. So it is after an owner's refusal, until the earlier calls have drained | A call needs all of its partitions. Only here can it be refused before any has worked on it |
| The owner (`FreshTurns`) | It works on 2,048 keys at a time, and 32 more for each ms that their tails must travel. Other queries wait, and new ones are refused once the oldest has waited 500 ms | Readers are many. Every step of a read passes the loop, so events wait for one such window at most |
| The reader's hedge (`HedgedRead`) | While the owner is answering other queries, another is asked only from the budget of 20 a second | Its delay is a queue, and the others have the same |
| The owner's hedge (`TailFetcher`) | It leaves a source only if another was on time. While none replies at all, it begins no more keys | If all are late, the cause is the load or the asker |

No rule estimates a capacity or adapts a rate.

## What was tried on the way

These are simulated nodes with one core. "Slow" has 210 readers of 256 keys that ask again at once, on nodes that are eight times slower. "Flood" offers ten times the capacity of 42 calls a second. Each row adds to those above it, and is one run.

| Step | Slow: the latest final, in ms | Flood: calls answered a second; the latest final |
|---|---|---|
| Before | Over 2,000 | |
| Both bounds, with the owner's at 1,024 keys for each thread | The run never ended | |
| A refusal takes 1 ms, and a failed call's other queries are withdrawn | 1,313 | |
| The owner's bound is 2,048 whatever the cores | 1,092 | |
| An ask for tails names its keys once, and not for each partition | 1,092 | |
| A refused repeat leaves the first ask open, and the reader drains after a refusal | 599 | 30; 1,596 |
| Hedges from a working owner come out of the budget | | 40; 978 |
| Silence of a working owner makes it no suspect | | 42; 897 |

- **A refusal in no time is a trap.** A caller that tried again from its callback kept its loop from ever reading an answer.
- **The owner's bound alone kept finals nearly on time, and answered one call in 5,000.** Each call lost one of its nine queries to a refusal. Worse, a reader repeats an ask after a second, the owner refused the repeat, and that ended the read whose first ask was still in the queue.
- **We had blamed the tails' messages in the slow case.** Sending their keys once changed nothing there, since a node's messages to itself are free in the simulator. It is kept, as it spares a real loop eight of nine parses of each key. Its gain was not measured by itself. One counting worker in place of four changed nothing either.
- **In the slow case no call is answered even now.** The first burst of 18,000 keys for each reader is more than those nodes count before a reader gives up.

## Five views on crowded cores

`scored.json` ran at 20,000 events a second with six nodes in one process, which shared four cores with the generator. Each column is one run, with 18 timed seconds. Times are ms, as median/p99. Nothing was shed, and no answer was wrong.

| Reads offered a second | 200 | 10,000 | 10,000, and a reader whose reads all fail keeps to 1,024 keys |
|---|---|---|---|
| Answered a second | 200 | 0 | 220 |
| Totals | 66/115 | 367/1,051 | 267/700 |
| Receipts | 19/89 | 304/6,320 | 101/1,584 |
| Refused as `overloaded` | 0 | 46,284 | 11,926 |
| Alerts | 162/262 | 11,620/20,587 | 8,648/17,636 |

The last rule is kept. The generator alone took nearly two of the cores in a flood, so this is no fair test of the nodes. But **alerts still came many seconds late**, and a view that is behind declines every read.
Our guess is that fresh reads, which count as urgent in the views' share of the cores, leave nothing for a view that must catch up. A share of their own [lost once](views-under-reads.md#a-share-of-their-own-for-fresh-reads-which-lost), before these bounds, and is worth another try.

## What is left

- A read still costs [a hundred times its roofline](fresh-reads.md#what-a-read-costs), and shares the views' cores.
- A Java client may have 32,768 keys under way. On small nodes that is seconds of work, so in a flood its reads are answered in full number, but late.
- Jobs that want one kept key wait for each other, also while the first reads its whole window from the disk. That is once for each key, unless it goes unread for 16 steps. It was read in the code, and not seen in a run.

## A second reading

Twelve callers read 128 keys at a time over HTTP while one of six nodes was paused and another killed. None was refused or got a wrong count, and the slowest call took 0.5 s, as with 0.4.0.
Two bounds refused reads that nodes could have answered, and were changed: [the node's limit](bugs/wide-scorer-is-refused.md), and [that for reads which all fail](bugs/old-failure-refuses-fresh-reads.md).
With both changes, 2,000 readers of 256 keys still left three nodes of one core all their 10,000 events a second, and finals were at most 0.1 s late.
