# Event time behind Kafka

**Problem.** With its documented settings, the sink [misfiled a backlog and lost records](bugs/sink-files-backlog-by-arrival.md): a pause of 40 s gave a final window with 29 payments for one,
and a dead worker left 2,632 of 3,304 records uncounted. On a worker of Kafka 3.6.2 it ran with three safeguards off, and only warned. And since `tidemark.ignore` could name a time, a record had up to four,
and [could count twice](bugs/sink-counts-twice-by-another-time.md).

## Which time

These were argued, not measured.

| Option | Why not, or why |
|---|---|
| Arrival by default, with a warning | A backlog still looks like an attack, with bounds that claim certainty |
| Settings for a time field and an uncertainty | A record that is delivered again after a change would be another event. That is how the double count came about |
| Its stamp, else its `sent`, else its Kafka timestamp, under a hold | The window depends on the record alone. **Chosen** |

Arrival time stays, by name. Both ways give a record the same id and `sent`, so changing between them counts nothing twice, and one look-up finds any copy.
A copy without a stamp can be saved for a horizon longer, though, so the choice is part of the hash in `SendLimit`, and dead letters wait after a change.
Notes of 926ea8bf read as those of a sink that filed by arrival.

A Kafka timestamp is cut to a millisecond, so its stamp is that whole millisecond.

**A trap.** Nodes refuse a stamp that is ahead of their clocks at all. With stamps by default, a producer whose clock is 50 ms fast would have made nothing but dead letters.
So the task sleeps for records up to 5 s ahead. It does not throw `RetriableException` for that, since the worker logs each as an error.

**The price.** All finals of the cluster wait for the hold: the frontier was 5.1 to 5.2 s behind. The default of 5 s is a guess at what covers a producer's retries and clock; it was not tuned.
Records from before the sink first ran no longer count.

## Outages longer than the horizon

No sink can outlast a pause of 40 s on a horizon of 30 s, since the nodes refuse those records.

| Option | Why not, or why |
|---|---|
| A longer default horizon | Owners keep the ids of two horizons. Every cluster would keep 11 times as many, for Connect's sake |
| Require `scheduled.rebalance.max.delay.ms=0` | Not enough: a dead consumer keeps its partitions for 45 s. And needless on a long horizon |
| Compare the worker's own timeouts with the horizon, and fail at the start | Either side may be changed, and the message names both. **Chosen** |

A horizon can't be changed, so an existing cluster needs a way to go on. That is why the pause is a setting, `tidemark.max.pause.ms`, which its operator can lower by name.

**A wrong guess.** The check allows 15 s for a restart. Under load that was too little at first, since a worker commits only once a minute, and the next task had to look up every record since then.
The task now asks for a commit every 5 s.

## Runs

One node, a real broker of Kafka 4.4.0 and two workers, on four cores of a busy machine. Each was run once.
These had 3,000 records a second on eight partitions, one task, the plugin on `plugin.path`, and Kafka's defaults but for a rebalance delay of 0.
The task's worker was killed after 50 s, and later the connector was paused for 40 s. The first shared its cores with other tests, so not all of the difference is due to the commits.

| Run | Produced | Counted | Wrong windows | Frontier's worst lag after the kill |
|---|---|---|---|---|
| Commits every 60 s | 486,350 | 486,350 | 0 of 163 | 70.7 s: 21 more than the session and the hold |
| Commits every 5 s | 431,957 | 431,957 | 0 of 145 | 54.0 s: 4 more |

After the pause, both caught up in 5 s.

- `DeadWorkerTest` with `-Drebalance.delay.ms=300000`, so with Kafka's whole five minutes, on the shortest horizon that the sink takes for that, 330 s: each window had its one payment and no pair, and there was no dead letter.
- `PausedSinkTest` passes, and fails with `tidemark.time=arrival` at the first window of the pause.
- From the plugin of 926ea8bf to this one, by a restart of the worker under 100 records a second, with `tidemark.hold.ms=5000` set beforehand: 3,888 produced and counted, and no dead letter.
- On a worker of 3.6.2 the task fails as it starts, and names 4.4.0. On 3.9.1 it runs, and counted the one record that it was given.
  The task looks for the fields that it needs, and not at a version number, which would not vouch for a later release.

## Size

`EarlierCopies`, a late record's list of copies, and every path for a worker that hides its offsets are gone. The checks of settings and schemas took their place, so the sink is about 57 lines longer than before.
