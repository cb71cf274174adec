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
