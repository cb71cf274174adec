# Removing the causes of 0.3.0's wrong answers

0.3.0 listed 39 bugs. Most were where the code guessed at what it had never recorded, so each cause got one change: [the lease](the-lease.md), new identities, an agreed `keep`, [trails](cutting-a-rollback.md), [versions of views](view-versions.md), keys of operations, and [an intake for Kafka](kafka-intake.md).
They were meant to delete more than they added. They did not: with SQL's new arithmetic and `bench`'s new figures, the main code gained about 20,000 lines and lost about 10,000.

## What a second reader found

Each change passed its author's tests, and was then read by someone else, who tried to break it. Six of the eight had a serious fault.

| Change | Found and fixed |
|---|---|
| The lease | Both halves of an even cut could give each other up and keep the identity. A wait that the lease seemed to replace had also guarded against reverted disks, and came back |
| Identities | A node that started beside a rehearsal took its changes, and so its short `keep` |
| `keep` | Two upgraded nodes with a short `keep` in their files removed history for all |
| Versions | After a change to a shorter step, one window belonged to neither version |
| Keys | Two emptied nodes took each other's empty tables for whole, so a file could count again |
| Kafka | A task that was thrown out could still send |
| Trails | [Late gossip could move a cut](bugs/late-gossip-cuts-a-rollback-too-late.md) |
| Expressions | No wrong value, but Java programs that read a view no longer compiled |

One came from two changes meeting: an agreed `keep` is dangerous only once a rehearsal can send one. The readers' own fixes have had no further reader.

## Checks from the outside

| Check | Outcome |
|---|---|
| `check/run --short`, and `check/upgrade.py` from 0.3.0 | Passed, before the last fixes to identities and Kafka. The whole of `check/run` was not run |
| An independent record of clients' calls under power cuts, in three scenarios: changing members, `keep` with a cold store, and default settings | Held, before the last fixes to versions, identities and Kafka |

That record's checker had to learn the breaks: `position` events, the 404 before the start, versions and closing alerts. Its views use `COALESCE`, so it says nothing of NULL.
It caught 48 of 49 forged records afterwards, where it had caught all. The one that it missed lacks an alert of a replaced view.
A first run with `keep` failed, because the checkout was rebuilt under it with another unreleased format. The old build audited that store without a finding, and the same seed then held.

## The same checks after the work on speed

None of these runs found a lost event or a wrong total, pair or alert. They shared five cores of a crowded machine. Names in the middle column are trials of `check/run`, or scenarios and seeds of the independent record.

| Commit | Run | Outcome |
|---|---|---|
| a20b52c61 | `check/run --short`; `check/upgrade.py` from 0.3.0; a restart under a hold (promise 94); `short` 401 | Held |
| a20b52c61, c3c4da133 | 0.3.0 is killed with windows open, this build opens its folders, and every event is sent again | Held: old finals and digests are unchanged, and 31,500 and 57,900 events count once |
| 78f1af903 | Trials `warming` and `harms`; `hubs_short` 402 | Held |
| 78f1af903 | `hot` 403, with 3.5 million events on one key | **Failed by the checker's mistake.** It took a `DROP` to be answered only once the view has ended. The manual did not say, and now does. The same record holds with the right bound |
| d3b294d6e | Trials `moves` (one part of two) and `replay`; `short` 404, `three` 405, `turnover` 407 | Held |
| d3b294d6e | Trial `files`; `flood_blackout` 406 | The machine was suspended for 34 s. The first was stopped unjudged. **The second failed:** nodes refused events from then on, as they should after such a jump of all clocks. Its finals were right |
| c3c4da133 | `check/run --short` | Held |
| 1d4045019 | `flood_blackout` 406 again: 45,000 events a second, and power cuts of all nodes | **Failed.** Alerts of two views that are replaced every few seconds were about 100 s behind, and one reader of each was still 13 and 31 s behind at the end. Their values were right. This was not traced, and began before a second suspension, of 28 s, which explains the other finding: `/v1/totals` gave an old window as the open one |
| 1d4045019 | `hubs_short` 408 | **Failed, and shows nothing.** That suspension came before its load, so no event was saved, and statements began 28 s before the checker's time |
| 1d4045019 | A restart under a hold, at 67,000 events a second | **Promise 94 failed** in 1 of 147 observations: the holding node answered one call to move the hold with 503, "can't reach its replicas, or is still catching up". All else held. The suspension had ended 52 s before. This was not traced, and not repeated |

The record's checker now also judges versions, handovers, closing alerts and receipts' identities, and caught 55 of 55 forged records. Nobody else has read those changes.
It does not judge NULL, fresh reads, gateways, views of single events or the lease's limit, and no run declared a disk lost. Most of `check/run` was not run.

## Seen, and not traced

- After two changes of identity in place, a resumed `/v1/results` gave an event without an `id`.
- By reading, an empty node may still carry a rehearsal's changes to a real node.
- One `recover lost` took 103 s on a crowded machine.

## Seeds that failed with a cold store

Two had failed since 0.3.0, and two more did among 60 new seeds of each mode. None was a loss or a wrong answer. To see what a wait had hidden, we ran the slow ones once in a copy of the simulation that allows 120 s.

| Seed | Cause | Now |
|---|---|---|
| 86 | On 0.3.0, two look-ups got `unavailable` from an owner that had lost its archives and copied them back. Asked again, it said within 2.2 s that `keep` had removed their windows | It passes, perhaps only because its schedule has shifted |
| 506, with `--disasters` | [A slow store prolongs the loss](bugs/slow-store-prolongs-a-loss.md). The longer run also showed a mistake of the checker: a loss undid a `DROP VIEW`, and the closing alert from before it was held to a version that the view got 54 s later | It still takes too long. The checker uses the version that the view had when it was dropped |
| 91039 | The simulation emptied the only disk of a rehearsal, and waited for its uploads | A rehearsal of one node is only restarted |
| 92008, with `--disasters` | [One owner reads its finals too slowly](bugs/reading-finals-seed-92008.md) | Open |
