# After an accepted loss, owners computed windows again that the cold store had whole

It took a cold store, and an accepted loss of all of a partition's owners. Only `incomplete` answers were affected, and the store lost no window.

**Found by.** `./tidemark simulate --cold --disasters --seeds 161` at 4d384f5c, which breaks `SURVIVING_EVENTS_KEPT`.

**How it showed.** We logged each node's coverage of partition 6, and each answer about the window at 14.25 s. That left the run's trace as it was.

| Time, s | |
|---|---|
| 15.3 | The store has the archive up to 14.75 s, with the window and its one signal |
| 19.3 | All three owners are emptied. The fourth node owns nothing |
| 21.2 | The record calls every window before 28 s incomplete |
| 22.3 | Each owner has computed and stored the windows from 14 s on, without the signal. None has read a manifest since the record |
| 23.0 to 26.7 | They read it, and keep their own files |
| 34.9 | The fourth node stands in, and leaves its gap to the store. It answers with the signal, and the owners without |
| 38.5 | A second loss is accepted. A survivor has shown the signal, so the check now asks it of every answer |
| 39.7 | Node 1 answers without it |
| 36.2, 40.8, 41.8 | The owners give their files up after `keep_local`. From then on each answers with the signal |

**Cause.** A record is made from the nodes' reports alone, and an emptied node reports nothing of the store. So the owners went by `LossRecord.storedBeforeMicros`, and began three windows before the store's end.
A gap waits for the manifest (`ColdSync.worthWaitingFor`), but those windows were no gap. Afterwards a read prefers the disk, and `ManifestComparison` compares only lanes with the store, since archives have no hashes.
The check is right: the cluster had the event all along. Such answers last for `keep_local`, which was 0 here.

The same blindness has two more costs. Windows that the store has whole are called incomplete. And a lane that has lost all its holders keeps no entry, so its stored ones are superseded, and the audit no longer replays them.

**A wrong guess.** We first suspected a cut between an event's page and its window. The cut lay 4 s later.

**Fix.** After the freeze, the coordinator reads each series' newest manifest, and adds it to the reports as one more disk ([the rules](../../docs/internals/accepted-loss.md#the-cold-store)).
Our first design had four steps, and three things were wrong with it:

- **Counting the stored windows was not enough.** A record had one time before which all partitions were stored, and archives reach the store up to three minutes apart. So an owner would still have computed all that its partition was ahead by.
  The record now has each partition's stored windows, and labels each partition by its own.
- **Archives may be ahead of the lanes.** Their windows lay in the unknown stretch, and so were incomplete. That part of the stretch is now a lost entry, for which the archives stand.
  We could have salvaged their events into the lane instead. But that is up to three minutes of the whole cluster's events through one node.
- **It wrote each series' next manifest,** so that an upload under way would lose its race. A full store would then have stopped all finals. The record's epoch now cuts each archive where the coordinator saw it end, which takes no write.

Having `ManifestComparison` drop local incomplete windows that the store has would have been less work. But the poorer answers would still be given until the first review, and the two other costs would stay.

500 seeds of `--cold --disasters` and more stories then found four faults:

| Found by | Fault | Fix |
|---|---|---|
| Seeds 80, 93, 153, 208, 239 | Windows were computed from cold lanes too slowly, or never. Each small read of a feed went to the store, and reads that a relay had given up filled the node's one queue for 25 s | `ColdEntryReader` reads ahead, and feeds share its runs. All five then passed |
| Seed 350 | An archive keeps an event with the window where its stamp begins. One in the last stored window counted in the next, which was computed without it | Such events are salvaged from the store |
| Seed 495 | Backups had heard of a join from after the last upload. They took it for a lost change, and refused the store's record for ever | A change is lost only if it is earlier than the time up to which manifests vouch for the description |
| A story of reverted snapshots | The store's number as a copy was the one `int` that a message can't carry, so a salvage from it never began. None of the seeds had come that way | One less |

The price: no loss can be accepted while the store is down, unless the nodes are restarted without it.

**Test.** `LossWithColdStoreTest`, of whose first five stories four failed before. The model has the store, and breaks without each of its four rules.
