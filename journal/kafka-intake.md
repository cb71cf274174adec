# The intake from Kafka

## The problem

The sink of 0.3.0 had 93 bugs. It ran inside Kafka Connect's sink loop, and needed more than that loop shows: the consumer's position, a record's bytes, and whether a dead letter was written.
So ten classes read private fields, and it ran only on workers of 4.4.0. It parsed each record a second time, to guess what converters and transforms had done. Three open bugs cut amounts or counted twice.

## Who owns the consumer

| Option | Outcome |
|---|---|
| Stay a sink task, with `ByteArrayConverter` | On paper. It gives the bytes, but not the position, and without that no idle partition is known to be read. Nor can a task commit when it must |
| A sink task with a second consumer | On paper. The worker's own consumer joins `connect-NAME`, where the offsets of 0.3.0 are, and takes partitions |
| A source task that assigns partitions itself, as MirrorMaker's does | On paper. Nothing fences a task that stood still, and the command would need a way of its own to share partitions |
| **A source task that joins `connect-NAME`** | Built. The group fences, the offsets stay where they are, and the command is the same loop |

The risk was loading another plugin's converter. A plugin's class loader asks the worker's for what it lacks, and that finds converters by their full names. `WorkerVersionsTest` shows it on 3.7.2, 3.9.1 and 4.0.0, with a converter of its own.
A first try used `getConfiguredInstance`, which configures `StringConverter` as if for headers, and fails.

The price: a task sees none of its worker's settings. Users name the brokers and converters on the connector, and the check of the horizon assumes Kafka's five minutes for a dead worker.

## One fate for each record

The old sink wrote a letter as soon as it could, ahead of its offset. So each offset carried a Bloom filter of refused records, up to 3,300 bytes, which a crash could not make exact: letters came twice, and good records of a new topic passed the filter.

| Option | Outcome |
|---|---|
| Notes without a filter: "all before this offset are judged" | On paper. Exact, but a crash still repeats letters. It remains only to read the notes of 0.3.0 |
| Read the letters' topic at each start | On paper. It needs more rights, and retention removes letters |
| **Commit each letter in one transaction with the offset that passes it** | Built. A record that comes again has no letter, so nothing need be noted |

A letter now waits for the undecided records before it in its partition, and its readers need `read_committed`. A transaction without an answer is treated as a crash: the task drops those partitions' records, and asks Kafka where to go on.

A reset of offsets removes all that the group knew. The cluster could keep a number for each partition, but its table of keys expires, an accepted loss may drop it, and no transaction spans both systems.
A second consumer group is in the same transaction for nothing. It costs a right, and one more commit each time the limit of what may be sent is raised, which is at most four times a second.

A changed mapping makes other events of records that were sent. The old sink could not refuse that without failing harmless changes, since it never knew where a task had stopped sending. A task that owns its consumer does, and says so in its last commit.
A first draft asked all leaders for their ends before it opened any partition, so one broker that was down would have stopped all. The question now runs in the background, and only a changed mapping waits for it.

## Watching brokers

Three of the old checks sent private requests to chosen brokers. The faults of their tests are unchanged.

| To notice | Was | Is |
|---|---|---|
| A silent broker | A metadata request to each | `listTransactions`, which goes to each, and needs no right |
| A leader that does not know that it is deposed | Each replica's epoch | Any broker describes the topics, so another leader is soon named. The admin client is then replaced, since it would keep to the old one |
| Records that wait for a stuck follower | The log's end, asked for as a debugging replica | A leader names the record with the highest timestamp only once that is replicated |

The last was [weaker than before](bugs/unreplicated-record-goes-unnoticed.md), and [has been replaced](intake-keeps-counting.md#where-a-log-ends). `describeProducers` fills most of the gap, for idempotent producers. `describeLogDirs` needs a right on the whole cluster, and was not tried.
Whether each partition has a task is no longer asked of the group: that each has a hold was checked already, and says more.

## What a review found

| Fault | Fix |
|---|---|
| A task that was thrown out of its group went on sending new records while its limit covered them, with arrival time for a whole horizon. A successor with another mapping sends them too, as other events | A task commits before it sends, if it has not done so for that purpose within 2 s |
| The second group was `connect-NAME-settled`, which is the first group of a connector named `NAME-settled` | It is `connect-NAME.tidemark-copy` |
| `consumer.override.bootstrap.servers` could name another Kafka than that of the letters, and no transaction spans two | Refused at the start |
| A missing right to write transactions showed only at the first letter | The task asks as it starts |
| A registry's outage made letters of sound records | The task waits, if the converter's failure has a network's as its cause |

The last does not help Apicurio's Avro converter 2.5.3. Against a mock registry, a refused connection and a 503 both gave an exception of its own without a cause, and so a letter. [A later change](converter-failures.md) makes that wait too.
That converter gave a `long` and a decimal of scale 0 unchanged. A double, a decimal of scale 2, a number over 64 bits, cut bytes and an unknown schema were each one letter. No converter for Protobuf was run.

Tried on a real broker, and sound: SASL with a wrong and a right password, the manual's rights granted one by one, a log whose start was deleted past the offset, and a running connector of 0.3.0's manual whose plugin was replaced. That one failed at its start, named `kafka.bootstrap.servers`, and went on at its offset once it had that.
The source needed no change for older workers: they have the fields that it reads, as `SourceVersionsTest` shows.
Not tried: deposed leaders among more than two brokers, and an unclean election.

## Measured

`IntakeBenchmark` ran the plugin of 0.3.0 and this one in turn, each with one task on a new broker, worker of 4.4.0 and node. All shared five cores, **and the machine was busy:** its load average was about 100, on 32 cores. Every key's sum was checked.

```sh
mvn -B test -Pslow -pl connect -am -Dquick -Dtest=IntakeBenchmark -Dsurefire.failIfNoSpecifiedTests=false -Dold.plugin=OLD/connect/target/plugin/tidemark
```

| Run | Records of a backlog for each CPU second of the worker: old, new | Finals at 2,000 records a second, median ms: old, new | Worst of 15 windows: old, new |
|---|---|---|---|
| 1 | 111,111; 165,016 | 5,211; 5,169 | 5,290; 5,282 |
| 2 | 155,763; 241,545 | 5,196; 5,247 | 5,305; 5,297 |
| 3 | 99,009; 246,305 | 5,192; 5,219 | 5,313; 5,313 |

The slowest new run beat the fastest old one. The intake polls up to 4,000 records where the sink had Kafka's 500, and parses each once. What each of those gains by itself was not measured.
The new median was later in two runs, by 51 and 27 ms, and earlier in one. Holds move every 100 ms in both, so these runs can't tell the two apart. No worst window was later.
