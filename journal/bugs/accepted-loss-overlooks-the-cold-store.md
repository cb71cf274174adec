# After an accepted loss, owners computed windows again that the cold store had whole

**Open.** It takes a cold store, and an accepted loss of all of a partition's owners. Only `incomplete` answers are affected, and the store loses no window.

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
A gap waits for the manifest (`ColdSync.worthWaitingFor`), but those windows were no gap. Afterwards a read prefers the disk, and `ColdReview` compares only lanes with the store, since archives have no hashes.
The check is right: the cluster had the event all along. Such answers last for `keep_local`, which was 0 here.

The same blindness has two more costs. Windows that the store has whole are called incomplete. And a lane that has lost all its holders keeps no entry, so its stored ones are superseded, and the audit no longer replays them.

**A wrong guess.** We first suspected a cut between an event's page and its window. The cut lay 4 s later.

**Fix.** Not built. It changes what a record says, so [the model](../../model/loss.pml) comes first.

1. After the freeze, the coordinator reads each series' newest manifest, and adds it to the reports as one more disk. If the store does not answer, the command waits and says so.
2. `Remains.archived` then has the stored windows. So they stay final, and new owners begin behind them, with a gap that becomes cold.
3. A lane is cut no earlier than its last stored entry, if no disk has other entries there. Its new holders begin at that boundary, which has the hash. The salvage reads what it needs from the store.
4. An upload that was under way may commit after step 1. So the coordinator first writes each series' next manifest, unchanged, which makes that upload lose its race.

Having `ColdReview` drop local incomplete windows that the store has would be less work. But the poorer answers would still be given until the first review, and the two other costs would stay.

**Test.** None in the suite. Replay the seed at that commit, since a change to the engine changes what a seed does.
