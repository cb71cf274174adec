# What may stop the intake from Kafka?

## The problem

A task that stops counting stalls all finals, and after a horizon its backlog is lost. Testers stopped one with a single letter, and with a cut link beside a healthy task.
The rule now: a task that can't move its hold gives up its partitions, and no failure of letters stops it from counting. The options below were weighed by reading Kafka's source, and only those in bold were built.

## Letters

| Option | Against |
|---|---|
| Keep the partition after a certain abort, and retry on the task's thread | Each try still blocks for 5 to 10 s, and holds move only if the task asks Kafka at least every 4 s |
| The whole transaction in the background | The task goes on committing what it may send, with the old offset. Kafka keeps whichever commit it logged last, so that undoes the transaction's offset, and a crash repeats the letter. The other order undoes the note of what was sent |
| Hold those commits back while a transaction is open | Then nothing is sent, which is the bug |
| **Letters in the background, and then offsets and the commit on the task's thread** | That last step can still block, but only on coordinators that have just answered |

It also keeps offsets out of a transaction that hangs, for which the partition's next task would have had to wait.

## A stuck task

| Option | Against |
|---|---|
| Leave whenever no node answers | It misses a task that holds but can't send, or whose registry is out of reach. And a lone task would add a rebalance to each outage of the cluster |
| Leave when stuck, and come back when the hold stands | A task without partitions has nothing to fail on. It would be back at once, and their next task needs over 4 s to move a hold |
| **Leave after 10 s if the group has another member, and stay away for 15 s at least** | One more question to Kafka, each second while stuck or away |

Waiting for its own late records, or for a sign that the converter works, does not count as stuck. The next task would begin the same wait anew.

The tester also proposed that other tasks stop their holds once a partition's hold is old. A lapse would still let the frontier jump to where they had stopped, and two tasks with backlogs would wait for each other for ever. With the partition handed on, its hold does not lapse.

## Where a log ends

A record that waits for a follower lies between the high watermark and the log's end.

| Option | Against |
|---|---|
| A second consumer fetches one past the high watermark | It logs each refusal, ten a second for each idle partition, and an empty answer looks like none |
| A second consumer seeks far ahead with the leader's epoch, and is told where that ends | Exact, but it logs both the seek and the answer |
| `describeLogDirs` | It needs a right on the whole cluster, lists all of a broker's partitions, and gives bytes, which retention changes too |
| **OffsetForLeaderEpoch through the admin client's private driver** | A worker's client may lose that method |

For its own epoch a leader answers with its log's end, and any consumer may ask. 0.3.0 used the same driver, but posed as a replica.
A first version built the request with a method whose parameter has since moved to another package. `WorkerVersionsTest` showed that, as a task that refused to start.

## Where the epoch is kept

Kafka has a field for it beside each offset. But a consumer that reads or commits that field ignores all metadata with a lower epoch from then on. A commit can land on a topic that was made again, whose epochs begin at 0, and would stop it. In the metadata's text, the epoch is used only beside its own topic's id.

## Tried together

Two commands read 12,876 records from three brokers and a producer that was not idempotent. Every twentieth was bad. In turn, the letters' only broker was killed, an intake was killed, the node was paused for 25 s, and all brokers and intakes were killed and lost their logs' last 12 s.
Each of the 12,198 records that Kafka had at the end counted once or, if it was bad, had one letter. That was one run.

## A record that Kafka has deleted

No letter is possible for a record that retention removed before the intake read it. Its bytes are gone, and so is the answer to whether its offset was a record at all, an aborted one or a transaction's marker.
Failing the task there would bring nothing back, and would make the records behind the gap late as well.
