# The promises, checked after the fixes

[The whole check](#the-whole-check) is the latest. What comes before [the check of 0.2.0](#the-check-of-020), and the table of each promise, are about the code up to 926ea8bf.

The first 120 promises of [the list](../check/PROMISES.md) were judged. **117 were kept. P38 and P42 were broken, and so was P94, which was then fixed.**
No saved event was lost, and no final was wrong. "Kept" means only that the evidence below showed no breach. These runs do not make the faults of the README's known issues, which still stand against the promises.
The checker wrote none of the code. Fixes were still coming in, so most of this ran at 95de744a and some at 13d03029. **Neither is the final code.**
**A [later, partial check](#a-later-check) found P14 and P115 broken too.** P38's fault has since been [fixed](bugs/pause-loses-hold.md), and its reproduction passes.
So have [P42's](bugs/ready-before-finals-are-counted.md) and [P115's](bugs/rolled-back-lane-commits-before-it-stops.md). Clauses 124 and 110 then held with their seeds, once each, run by the fixes' authors.
[A third](#a-third-check), [a fourth](#a-fourth-check), [a fifth](#a-fifth-check) and [a sixth](#a-sixth-check) found more, mostly through testers who read the code first. [The last](#the-last-check) is of the final code.

## What ran

Every node was its own process, but in the clauses that ask for `--per-process`. Up to eight clusters shared eight cores, which were seldom idle, so `--timed` was not used.

| Commit | `check/run --seed 9400` | The outside check, with its seeds |
|---|---|---|
| 95de744a | The whole contract, and every part of every trial but the four below | `keep_power` 9401, `terms` 9402, `audits_keep` 9403, `members_old` 9404, `single_disks_a` 9405, `single_disks_b` 9406, `single_node4` 9407, `flood_blackout` 9408, `graceful` 8206, `holds_mix` 8211 |
| 13d03029 | `no-spare` 0, `files` 0, `fleet`, `keep`; clauses 30 to 35, 107 to 111, 119 to 123, 126 and 127 | `frenzy` 9421, `journals3` 9422, `one_disk3` 9423, `disk3` 9424, `power1` 9425, `keep_tiny` 9426, `wide_within` 9427, `every5` 9428 |

So each part of `check/run` ran once. To fit the cores, `failures` 0 and 2, `members` 0 and 2, `machines`, `no-spare` and `fleet` had `--flood 10000` in place of 100,000. That was chosen before they ran.
It judged 9,474,075 saved copies one by one, and 198 million more by their sums.

The *outside* check was written from the documents alone, and is not in this repository. It gives each node its own ext4 file system, drops what was not synced, and makes disk calls fail.
It judged 968,322 events through 1,349 faults, 434 of them power cuts. All 18 scenarios held. None of them had TLS.

## What failed

| Run | What happened | Verdict |
|---|---|---|
| `machines` 0, check 94 | A busy node was silent for about 0.7 s. Another holder took its lane and moved the frontier to the present, so its held events got `frontier-passed`. A pause of 0.7 s does the same at 13d03029, and status still lists the hold | **P38 is broken.** The documents say only that a hold dies with its node. The refusals are explicit, and nothing saved is lost |
| Clause 124 | 92 million events of one key with one stamp took about 9 minutes to become final. After a restart that final was a 503, though the node said `ready` and `whole`. At a later start it came again, exact, after about 7 minutes | **P42 is broken** for that time, in which the node reads two horizons (an hour here) again. No document bounds it. The clause allows 60 s, and was not changed |
| Clause 119 | One token's forwarded asks kept an owner from taking anybody's events | **P94 was broken.** [Fixed](bugs/forwarded-asks-cost-owner-its-lane.md), and the same clause held at 13d03029 |
| Clause 108 | Its first step, a hold just after `up`, got `unavailable` | Nothing was judged. The node did not lead its lane just then, probably for want of a core. It held at 13d03029 |
| The reproduction of [sink-stuck-on-late-backlog](bugs/sink-stuck-on-late-backlog.md) | The sink committed no offset in 70 s | Nothing was lost or doubled. [With spare processors it catches up](suspects/clients.md) |
| `no-spare` 0 | Every promise was kept, but one forgery found no failed read to alter | The check's fault. That forgery now makes its own. The same record then passed |
| Clauses 124 and 126, at first | One misread a receipt, and the other wrote too large an offset | The new clauses' own code. Both were corrected, and run with the same seed |

## Checks that were wrong, and what replaced them

Each had failed in an earlier check, and now passes with the same seed.

| Check | Why it was wrong | Now |
|---|---|---|
| 95, seed 7100 | A stand-in that is also a relay may copy a lane's whole past, so finals had no need to wait | Such chunks are deleted first. A run with that seed had one, on the same node as before |
| Outside, `graceful` 8206 | It wanted the copy that counts even from a provisional look-up at a node that was cut off | A provisional answer may be a saved repeat only while that node's own frontier has not passed the first copy. A final one must be exact at once |
| Outside, `holds_mix` 8211 | It allowed no `unknown` from a stopping node, even if its lane had no majority | That is excused only if the record shows most of the lane's holders dead, from the signal until the answer |

The last two also hold on the old records, and catch four forgeries of them. Clause 110 now shows too that nothing but the named lanes and times differs after `--accept-loss`.
Clauses 119 to 127 are new. Only 119 and 124 have been seen to fail for the system's fault.

## Earlier checks

Two partial checks came before, with seeds from 7100 (04ea2bab to 968632cd) and from 8200 (a313a9e8). The first found that two rollbacks on six nodes went unnoticed and lost 40 events, against P115. That was [fixed](bugs/two-rolled-back-drops-new-events.md).
They also ended with the three failures above. In the first, clause 49 and the scenarios `disk4` and `journals_apart5` expected what the fixes had changed, and new code in 109, 110 and `harms` was wrong. Each was corrected, and held with the same seed or record.

## A later check

This ran at edbde930, by a checker who wrote none of the code, with four clusters at a time on ten busy cores, and without `--timed`. More fixes came afterwards, so **it is not the final code either.**
No check was changed, and no failure was run again.

| What ran | Verdict |
|---|---|
| `check/run --seed 9500`: the whole contract but clause 124 | All held but 110 |
| The same seed: `machines` 0 (with `--flood 10000`, as before), `harms`, `gone` 0 and 1, `backup`, `growth` and `stalls` | All held, check 94 among them |
| The outside check: `journals3` 9501, `holds_mix` 9502, `gone_mix` 9503, `disk3` 9504, `journals6` 9505 (TLS), `one_disk3` 9506, `all_disks3` 9507, `journals_apart5` 9508, `stale_blocks` 9509 and `net_tls` 9510 (TLS). 640,981 events and 1,055 faults, 230 of them power cuts | All held but `journals_apart5` |

| Run | What happened | Verdict |
|---|---|---|
| `journals_apart5` 9508 | One of five nodes was killed. Just as its lanes began to change holders, all lost power, and entries were damaged in every journal, none on all that had it. After the start, no node served entries 515 to 634 of one lane, and finals stalled until the run ended, 200 s later. Status named the entries | **P14 is broken.** No final was wrong, but those saved events were only in `*.damaged` files. What is probably the first of them was damaged on one holder, and still in the other two's files, which did not take it back. The cause was not found |
| Clause 110 | Two holders of a lane were rolled back together. The lane stopped, and `--accept-loss` named the lost time. But finals that had counted 6 of the 40 lost events were given again without them. The third holder's finals differed 0.2 s before the lane stopped, though nodes that had read further had been in touch with the pair for 4 s | **P115 is broken** for that moment, and those finals were still given 20 s later. Nothing saved after the rollback was lost. Probably a race: `RollbackCheck` has its proof only once the new term has committed an entry, which also moves the frontier |
| A hold, and a pause of 0.7 s or 2 s | A hold on one node was still lost. One on all three holders outlived both pauses, and kill -9 of all nodes | **P38 was still broken at edbde930.** After [its fix](bugs/pause-loses-hold.md), at 851375d9, the hold was kept in all five cases. Nothing else ran at that commit |

These did not run: clause 124, so P42's verdict is not renewed; `machines` 1; and `failures`, `members`, `fleet`, `no-spare`, `files`, `moves`, `warming`, `stale`, `replay` and `keep`. Nor did the other outside scenarios, or anything with Kafka.

## A third check

Fixes were coming in all the while, so **none of this ran on the final code.** The cores were busy, and `--timed` was not used.

Three testers who wrote none of the code attacked 9fd957e0 on real processes: the core, the clients and connectors, and the operator's tools. Others then attacked each fix. [Each bug's file](bugs.md#one-file-for-each-later-bug) says who found it.
The first held 17 runs on 3 to 9 nodes, with 846,264 saved copies, against every promise, with a checker of their own. 72 were kept, 10 were broken, and the record could not judge 38:
P10, P50, P54, P55, P58, P59, P61, P67, P69, P70, P72, P73, P76, P79, P80, P81, P83, P85, P89, P91, P92, P93, P94, P97, P98, P99, P100, P101, P102, P105, P106, P108, P109, P114, P116, P118, P119, P120.

| Broken | By | Since |
|---|---|---|
| P1, P2, P3 | Two disks that were harmed at once, which is beyond assumption 1 | [Partly fixed](bugs/rolled-back-lane-commits-before-it-stops.md). Three known issues are left |
| P40 | A resend in a stall counted again in provisional results | [Fixed](bugs/preview-counts-resend-again.md) |
| P44 | A 404 after all clocks had stepped back | [Fixed](bugs/wrong-clocks-deny-saved-event.md) |
| P62, P95, P96 | A long `within` ran owners out of memory | [Fixed](bugs/long-reach-exhausts-heap.md) |
| P74 | A joining node whose holders were removed | [Open](bugs/joiner-loses-most-holders.md) |
| P88 | The audit after a power cut | [Fixed](bugs/audit-fails-after-power-cut.md) |

The other testers broke P80 and P89 after an accepted loss, P38, P97 and P100 in the Java client, and P101 in the Kafka sink, in several ways. Those are fixed, but for the README's known issues.

| What else ran | Verdict |
|---|---|
| `check/run --seed 9600 --only contract`, at b3735b52 | All held |
| The same seed, at ce9d6db2: `gone`, `harms`, `stalls`, `warming`, `stale`, `files`, `moves`, `replay`, `keep`, `backup` and `growth` | All held. `failures`, `members`, `machines`, `fleet` and `no-spare` did not run |
| The outside check, at six commits from 58ad5926 to 821d8a62: 37 runs with seeds from 9700, and `journals_apart5` 9508, which had failed. 2,454,289 events and 3,772 faults, 858 of them power cuts | 35 held. `keep_power` 9706 trusted logs that `keep` had cut, and `members_old` 9754 took a stand-in for an owner. Both rules were replaced, and both seeds then held |
| The 92 reproductions of b356b388's bugs, at the same commits | All passed. Five could not judge at first, mostly for want of processors |

Clause 47 was changed, since the audit now [rightly fails after an accepted loss](bugs/audit-passes-after-lane-is-lost.md). It requires that finding, for the time without power alone, and no other.

## A fourth check

Three new testers who wrote none of the code attacked 447f946e on real processes, and others then attacked each fix. So **this was not the final code.**
The first held its records against every promise, with seeds from 31001, on four busy cores and without `--timed`: 47 clauses and six trials of `check/run`, with fewer faults or a lighter load that were chosen beforehand
(615,241 saved copies), four outside scenarios (290,743 copies and 411 faults, 114 of them power cuts), four runs with a checker of their own, and each known issue.
110 promises were kept and 9 were broken, all by known issues. P109 was not judged, and the evidence for P28, P83, P102 and P106 was thin.

| Broken | By | Since |
|---|---|---|
| P1, P2, P3, P26 | Two disks that were harmed at once, which is beyond assumption 1 | The README's first three known issues |
| P40 | A resend in a stall counted in provisional results | [Fixed](bugs/stall-exact-shard-counts-resend.md) |
| P62, P95 | A stall ran owners with 96 MB out of memory | [Fixed, but for the catch-up after a disk fell behind](bugs/stall-preview-runs-out-of-heap.md) |
| P74 | A joining node whose holders were removed | [Open](bugs/joiner-loses-most-holders.md) |
| P101 | The Kafka sink, [at lost windows](bugs/sink-stuck-at-lost-windows.md) and [after a pause](bugs/sink-paused-worker-counts-dead-letters.md) | Fixed |

One of its own runs broke that checker's rule of no 503 in a calm cluster, with reads of parked windows under `memory_mb=1`. guarantees.md allows that, so P42 was ruled kept, and the rule was not changed.
The other testers broke P2 and P101 in the Kafka sink, and P57, P74, P81 and P88 with the operator's tools. The attacks on the fixes broke P41, P80, P88, P101 and P110. Each has [its file](bugs.md#one-file-for-each-later-bug).

## A fifth check

Three more new testers attacked af86f68c, and others then attacked the fixes. Again, **that was not the final code.**
The first held its records against every promise, with seeds from 11000, on four overloaded cores and without `--timed`: five trials of `check/run`, two of them in part and with a lighter load, and all clauses but seven (466,042 saved copies),
seven outside scenarios (586,066 copies and 813 faults, 221 of them power cuts), and 13 runs with a checker of its own.
107 promises were kept in those records, and 7 were not judged (P10, P69, P76, P101, P102, P106, P109). P1, P2, P3, P45, P46 and P80 were broken by six known issues, which it showed on real processes.

The other testers broke P3, P4, P13, P31, P41, P47, P54, P80, P81, P91, P98, P101, P102, P103 and P110. The worst was [a silent loss in the Kafka sink](bugs/sink-commits-past-unsaved-records-after-rebalance.md).
Each has [its file](bugs.md#one-file-for-each-later-bug).

Three of the checker's own forgeries could not be noticed as they were written, one of them in `check/doctor.py`. They were mended.
A new rule of its own wanted `malformed` for an event without a time, in a batch that was refused whole as `overloaded`. The checker narrowed that rule, and judged the same record again.
[The check now allows more after an accepted loss](bugs/check-demands-withheld-windows.md). Two readers forged histories against those changes, and each found them too loose in places.

After those fixes, another checker made 55 runs with seeds from 12000, at several commits up to bea6d03e: 32 of `check/run`, most with a lighter flood, 14 outside scenarios (977,464 copies and 1,558 faults,
424 of them power cuts), 7 of its own, and two that failed through its own options. One flood was too small to make the large chunk that the trial waits for, and `within=1s` made the check send stamps that are rightly refused.
The same seeds held with the trial's own flood, and with `within=250ms`. No promise was seen broken. P10, P101, P102, `fleet` and `--timed` were not judged.

## A sixth check

Three more new testers attacked bea6d03e, and others then attacked the fixes. **That was not the final code.**
The first held its records against every promise, with seeds from 14000, on five overloaded cores and without `--timed`: parts of seven trials of `check/run`, most with a lighter load, all clauses but 124,
seven outside scenarios and five runs with a checker of its own (together 507,853 saved copies, 663 faults and 144 power cuts). All of these runs passed. Scripted attacks then broke 12 promises, and 103 were kept.

| Broken | By | Since |
|---|---|---|
| P1, P45, P46 | The README's known issues | Open |
| P2, P3, P19, P27, P80 | [A resend after an accepted loss](bugs/resend-after-loss-counts-twice-on-one-owner.md), and known issues | That one is fixed, but for the rests that its file names |
| P2, P57, P79, P80 | [A forced lane that was closed](bugs/forced-closed-lane-ends-all-finals.md) | Fixed |
| P16, P80 | [An accepted loss after a long outage](bugs/accept-loss-after-outage-expires-history.md) | Fixed |
| P73 | [`keep` with a long horizon](bugs/keep-late-by-two-horizons.md) | Open |

It did not judge P10, P58, P101, P102 and P109. The second tester found P10 and P102 kept. It and the third broke P6, P15, P26, P37, P41, P62, P63, P66, P79, P80, P91, P101, P103 and P104.
The worst were [a silent drop in the Kafka sink](bugs/sink-commits-past-failed-dead-letter.md), and [crashes in large new clusters](bugs/large-new-cluster-crashes-at-start.md).
The attacks on the fixes found five bugs that the fixes had caused, [one cost that was kept](bugs/replay-after-lost-older-history-withholds-two-horizons.md), and five older bugs. Each has [its file](bugs.md#one-file-for-each-later-bug).

`bench` ran on one busy machine, a few commits before the last, once each and at low rates. `everyday.json` on 400 nodes (100,000 events a second offered, 68,000 saved) and `failures.json` on 48 (100,000) passed.
`attrition.json` on 48 nodes and eight shared cores (60,000) **failed**: events were shed, and 247,707 got no final receipt. It shed events [before the fixes](earlier-benchmarks.md) too. None of the three had a wrong, lost or doubled answer.

Readers who had not written them checked the tests that these fixes changed. One had become weaker, and was restored: the fuzzer's edits of peer messages had cut off the new founding number, so most were dropped unread.

## The last check

Another new checker held the final product code (d8c27437) against every promise, with seeds from 15000, on six shared cores, with lighter floods and without `--timed`. It is **partial**, and found no new bug.
Its 22 runs passed: the trials `gone`, `replay`, `keep`, `stale`, `backup`, `growth` and part of `files`, 40 clauses, and three outside scenarios with 31 power cuts. `stalls`, part of `machines` and clause 124 ran a few commits earlier. It ran no Kafka.

| Verdict | Promises |
|---|---|
| Broken by known issues, and shown again | P1, P2, P3, P45, P46 |
| Broken by known issues, and not run again | P14, P19, P27, P31, P62, P73, P74, P79, P80, P101 |
| Not judged | P10, P50, P54, P55, P56, P58, P84, P102, P106, P112, P114 |
| Kept, but much of the promise was not tested | P16, P53, P57, P64, P65, P68, P70, P76, P81, P87, P91, P98, P104, P105, P113, P117 |
| Kept | The other 78 |

One part each of `failures`, `members`, `moves`, `no-spare`, `harms` and `warming` then passed too, with seeds from 15100. `fleet` and the fuzzers were not run.
The 92 reproductions of b356b388's bugs passed on that code. They ran from copies that add `sent` and `read_committed`, and one of them now waits for at least one hold for each task, and not exactly one.
Of the first 16,000 new seeds from 13100001, [one](bugs/window-called-lost-is-passed-later.md) and [another](bugs/logs-not-whole-after-faults.md) fail.
With an empty Maven cache, `mvn -B verify` took 9:10 on two cores, while others were busy. It had taken 11:22 on an overloaded machine.

## The check of 0.2.0

This followed founding, copied folders, the record of a loss and `incomplete`, and added P121 to P161. It is **partial, and not of the final code.**
No final was wrong, and no saved event was lost but by an accepted loss. All runs had seed 1, on an overloaded machine and without `--timed`.

| Commit | `check/run` | The outside check |
|---|---|---|
| 43a943f9 | `gone`, `backup`, `growth`; clauses 47, 58, 110, 111, 128, 129 | `gone_mix`, `smeared3`, `journals3`, `members_old`, `moved`, `loss3`, `restored`, `reverted` |
| 57878bd1, with the check of 3d718690 | `harms`; `members` 0 with `--rate 500 --flood 10000`; clauses 30 to 35, 43, 45, 51, 56, 59, 90, 109, 119, 122, 123, 127 | `unmounted`, `loss5`, `went_back` |
| 061cdae8 | | `frenzy`, `journals_apart3`, `members_tls` |
| 3e6851d4 | Clauses 128 and 129; `check/upgrade.py` from 926ea8bf | `went_back`, `loss3` |

The trials judged 775,366 saved copies one by one. The outside runs saved 747,696, through 337 power cuts, and accepted losses took 10,053 of those out of the logs.

**Not run:** `failures`, `members` 1 and 2, `machines`, `fleet`, `no-spare`, `files`, `moves`, `warming`, `stale`, `replay`, `keep`, the other clauses, and anything of Kafka, views or releases.
Nor were the stricter 99 and 110 of fd47a178. **`stalls` has no verdict.** Its first run died as below, and its second was stopped for lack of time in its fourth fault.
By then its idle polls had been taken, and had delayed no window by over 0.4 s.

### What the outside check learnt

It had never accepted a loss, and `check/run` lets nothing fail while one is recorded. Also, clause 110 restores copies, which nodes now notice by themselves, so it no longer shows that other nodes catch a lane that has gone back.

| New scenario | What it does, among power cuts |
|---|---|
| `unmounted` | All nodes start without their volumes, and `found` gets a stale code |
| `moved` | All folders are copied and adopted |
| `loss3`, `loss5` | Two holders lose their disks while the third is behind, three times |
| `restored` | All nodes are restored from backups that were taken while they ran |
| `reverted`, `went_back` | Disk images are put back: all with `mark_dir`, and two holders' without |

Its oracle allows `incomplete` only in a loss's spans, and `final` there only before the command returned. A final must count every saved event, lost or not. It also judges `complete_before` and paged events.
Six forgeries of one record were all caught. It does not judge the values of a key's windows around a copy that has no receipt and may have been lost: a few thousand in each run with a loss.

### What failed

| Failure | Cause | Change |
|---|---|---|
| `stalls` died at its idle polls | The check still spoke version 1 of the binary protocol. So 109 and 124 could not pass, and 119 would have passed with no ask read | One hello for all. 119 requires a welcome |
| `upgrade.py` did not find an event | It gave no `sent`, so only two horizons were searched, and the busy machine took longer | It gives `sent`, and then passed |
| `went_back`: incomplete windows began 8 to 9 s before the snapshot, and 5 s were allowed | `RollbackCheck` goes back 10 s more on purpose, which members.md did not say | It says so, and that scenario allows it |
| The first `loss3`: the oracle stopped at a stream's span, and then rejected an incomplete look-up in a window whose totals were final | An authorization's status includes its pairs, which were incomplete | The oracle was corrected, and the same record held |
| Nodes that only waited for `adopt` logged that their disks were lost, and named `members remove` | The lane's message knew no copies | It names both cases, and sends the reader to `status` |

One flaw is left. If the power fails during `--accept-loss` and the nodes finish by themselves, the command, run again, exits with 1 and says that the node "still has its data". It did not name the record, and now does.

## Five holders, hubs and the cold store

This followed five holders, hubs, `configure`, impaired nodes, events in columns, a new owner, one memory budget and the cold store. It added P162 to P196, and W20 to W22.
It is **partial.** No final was wrong, no saved event was lost but by an accepted loss, and no node died by itself. **One promise was broken: P93, by the mode of one file.**
All runs had seed 1, heaps of at most 900 MB and only the first compiler. The machine was overloaded, with a load of 50 to 200 on 32 cores, so none had `--timed`.

| Commit | `check/run` | The outside check |
|---|---|---|
| a9bddf0f | `--short`; `hubs` | `two_at_once`, `reconfigure`, `cold`, `five_lost`, `journals3` |
| 3ba913d2 | `warming`; `gone` 0; `files` 0; `members` on twelve nodes, with one node added and a dead one removed; part 0 of the contract (30 to 36, 40, 43, 50, 54, 57, 89, 90, 108, 115, 119, 123, 127 to 129) | `two_regions`, `spill` |
| ce8dbcc7 | `--short`, and its faults once more to keep the record; `hubs`; clauses 47 and 59; 127 as corrected below | `two_at_once`, `reconfigure`, `cold`, `five_lost`, `journals3`, `moved3`, `single_disks_a` |

`hubs` had `--rate 500 --flood 10000`, `files` `--flood 10000`, and `members` `--rate 500 --flood 5000`. Everything held but for the failures below.
At ce8dbcc7, the trials `--short` and `hubs` judged 224,403 saved copies one by one, and 3.7 million by their sums. The outside runs judged 207,205 and 1.2 million, through 150 power cuts.

**Not run on any commit:** the rest of `failures`, `members`, `gone` and `files`; `machines`, `fleet`, `two-regions`, `no-spare`, `moves`, `stalls`, `harms`, `stale`, `replay`, `backup`, `growth` and `keep`; the other clauses; the outside `five_missing`;
and anything of zones, S3, Kafka, views or upgrades. Clauses 110, 111 and 129 were begun at ce8dbcc7 and stopped without a verdict. **Nothing ran on 8e100d9d,** which changed `LaneWriter`, or on any later commit.

### The new scenarios

| Scenario | What it does | What it showed |
|---|---|---|
| `two_at_once` | Twelve nodes, placed by default. Two holders of a lane lose power, then two owners of a key; two holders hang; two lose their disks. Then all lose power, and one stays away | At ce8dbcc7, windows of 1 s came at most 1.1 s apart in each of the four. After the power cut of all, finals needed no operator, and took 21 s |
| `two_regions` | Twelve nodes with `survive=two-regions`. Two regions lose power together, three times | Finals went on. The longest gaps were 1.4, 4.1 and 1.3 s, and the cause of the 4.1 was not traced |
| `reconfigure` | Six nodes change their placement three times: calmly, through a power cut of all, and while a disk is lost. Two nodes then fail wherever status says that they may | All stayed ready in the calm change, and each change ended |
| `cold` | Four nodes with a `file:` store and `keep_local=5s`, among power cuts and lost disks | Files were deleted, every past window read rightly, and `audit --cold` passed. The store itself never failed |
| `five_lost` | Two of the three disks with a lane's newest entries are emptied or put back, together | Nothing was lost |

`journals3` finds the entries that it damages by their ids, which are now packed. It sends ids of 40 hex digits for that, and damaged 135 copies of entries at ce8dbcc7.

### What failed

| Failure | Cause | Change |
|---|---|---|
| Clause 59 at ce8dbcc7: the file `places` in a data folder has mode 644, against P93 | `FolderPlaces` creates it with the default mode. The folder itself has 700, so no other user reaches it | It is now written as a private file |
| Clause 127 at 3ba913d2 died before it judged anything | It runs one past twice by a false `adopt`, which the note outside the folder now rightly refuses | It must delete `notes/` too. With that one line and no other assertion, it was kept at ce8dbcc7. |
| The first `reconfigure`: `survives` was `two-regions` under `survive=two-nodes` | The scenario was wrong to demand equality. Five holders among six regions of one node do survive two regions | It demands at least the level that was set, and fails two nodes whenever status claims that. Only its author has read that change |

Two delays looked like faults of the new code:

- **In two of three short runs, one window was 4.7 s late** while a region was paused or cut off. In the run whose record was kept, the load had placed a hold on the victim 0.3 s before the cut.
  Another holder led the lane within 0.3 s, and kept to the hold for the 5 s that guarantees.md names. So `--timed` can fail by chance on a promise that is kept.
- **The first `two_at_once` had a gap of 6.4 s** that began 2 s after two owners died. A separate cluster stalled in the same seconds, so the machine is the likely cause. That is not proved, and the run at ce8dbcc7 had no such gap.

## Live views, mirrors and checkpoints

This followed syncs in batches, spare connections, pushed streams, `/v1/totals`, added fields, live views, checkpoints, `restore --cold`, new back-pressure and sluggish nodes. It added P197 to P233, and W23 to W27.
It is **partial.** All runs had seed 1, heaps of at most 900 MB, only the first compiler, and four busy cores for each cluster, so none had `--timed`.

No saved event was lost, and no final, total or alert was wrong. **One promise was broken, and then mended:** against P63, [an emptied node denied a view](bugs/emptied-node-denies-a-view.md).

| Commit | `check/run` | The outside check | Outcome |
|---|---|---|---|
| 80241d10 | `--short` | `two_at_once`, `reconfigure`, `five_lost` | `five_lost` found that bug |
| cd4f826e | Clauses 42, 45, 49, 56, 57, 59, 112, 113, 120, 128, 129 and 140 | `far_blackouts`, `every`, `frenzy` | `far_blackouts` found it too. The other two failed by the check's own faults, below |
| 76287e7a, with the fix | | `far_blackouts`, `every`, `frenzy`, `cold_checkpoints` | All held |
| f37ea136 | `--short` | `two_at_once`, `reconfigure`, `five_lost` | All held |

At f37ea136 they judged 98,996 saved copies one by one, and 808,100 by their sums, through 51 power cuts. With two nodes failed at once, windows of 1 s came at most 1.2 s apart.
In its short run, one window was 4.7 s late while a region was cut off. That is the figure that a hold caused [before](#five-holders-hubs-and-the-cold-store), but this record was not kept, so the cause is not proved.

**Not run:** every long trial and the other clauses; `restore --cold`, `import`, added fields, reloading, Kafka and upgrades. Nothing was aimed at overload or sluggish nodes.
Spare connections need a real round trip of over 10 ms, which loopback lacks, so they are not covered. Nor is [the known issue of folders that were given up](bugs/given-up-folders-save-events.md), which stands against P2 and P135.

### What the outside check gained

| Addition | How it is judged |
|---|---|
| Two HTTP readers and the Java client read totals. One of the two, and the client, stay in regions without owners if there are any | The order of keys and windows; the last window is the open one; finals are exact |
| A floor for every provisional result | It counts at least the events before its `complete_before`. There had been only a ceiling, which a stale mirror would pass |
| One view, of 5 s by 1 s, is read at any node, and its alerts are followed from node to node | Values, bounds and grades by brute force; each alert once, in order |
| `far_blackouts`: twelve nodes at simulated distances, where near holders may put off their syncs. All lose power three times, twice with two disks of one lane | Like any other scenario |
| `cold_checkpoints`: `cold`, with checkpoints taken among its faults | Four were audited afterwards, two on the running cluster and two on the store |

Five forgeries of a real record, of totals and of alerts, were each caught.
The new readers had two faults of their own. That of alerts sent no token, so it got none in `every`, which has TLS. That of totals asked for more windows than `frenzy`'s horizon has, and was rightly refused.
Both were corrected with no change to what is judged, and only their author has read that.

## The whole check

All 30 parts of `check/run` ran, and ten scenarios of the outside check. **No saved event was lost but by an accepted loss, and no final or alert was wrong.**
The trials judged over 9.5 million saved copies one by one, and 447 million by their sums. All had seed 1, heaps of at most 900 MB and only the first compiler. The machine's load was 45 to 220 on 32 cores, so none had `--timed`.

| Commit | `check/run` | The outside check |
|---|---|---|
| 1151e705 | The whole contract; `gone`, `stalls`, `warming`, `hubs`; part 0 of `failures`, `members` and `machines` | `two_at_once`, `five_lost`, `reconfigure`, `cold_checkpoints`, `spill` |
| Between those two | All other parts but one; `hubs` and the idle polls again; clauses 47, 58, 111, 119 and 129 again | `hot`, `journals3` |
| **f16481cf** | `--short`; `no-spare` 1; `harms` and `files` 2 again | `two_at_once`, `five_lost`, `five_missing`, `reconfigure`, `two_regions`, `far_blackouts` |

Everything held at f16481cf. Four parts had failed before, and each held when it was run once more as described here. Only their author has read the changes to the check.

| Failure | Cause | Change |
|---|---|---|
| `hubs`: 62 and 63, and a window that took 13 s | Twelve nodes and a flood shared four cores with other work. For 63, the node's log says that it was starved and so gave up its work. For 62, the holders had been replaced within 6 s, but the lanes' leaders moved while the check asked for them | None. With all cores to choose from, its slowest window took 0.9 s |
| `stalls`: 87 | The check's filter lacked the list of ranges that the protocol now has, so nodes refused its polls. One flood of 119 had the same fault, and passed without testing much | The filters, and 119 now requires that its ask can be read |
| `harms`: 103, on one node | Probably the flipped byte lay in the journal's last block, which the next write repeats from memory. That folder was emptied later, so this is not proved | The flip waits until a further block is written |
| `files`: the fault never began, so neither did one subscriber's reading | It waited for a chunk of 8 MB, and three minutes of the flood now make 5 | It takes one of 3 MB, whose thirds still lie in different blocks |

Three windows were 4.6 to 5.1 s late while a region was paused or cut off. [A hold causes that figure](calm-without-churn.md#a-window-that-seemed-47-s-late), but these records were not kept.

**The fuzzers** had 59 million inputs, in two to five minutes for each of 25 targets, on code from soon after 1151e705. `peer-messages` managed only 289. New are `confirmation`, `view-messages`, and `lane-entry`, which holds the audit's decoder against the nodes', with listed keys and without.
`view-messages` has [an open finding](bugs/forged-partial-halts-without-a-reason.md). The other reports were the rig's own: instrumenting classes took the first input's 30 s, and a repeat's allowance of memory.
A workload of 4,001 nodes also passed that allowance, at 8 KB a node, so the target now scales such workloads down.

**The list.** Two lists of 17,000 words became [one of 5,000](../check/PROMISES.md). It keeps every number, and adds P234 to P238. `check/ALL-PROMISES.md` at 1151e705 has the longer wording, and W1 to W28.
P172 first said that a slow link replaces no node, and no test had one. That can be restored only in part. In the simulator, a peer that sends 50 or 150 ms late moves no work.
A node whose every link slows down that much is spared after 7 to 10 s, and keeps its own lane. That is as it should be, since every final of its hub waits for it.

## Each promise

These are the verdicts of the whole check. The later one changes P14, P38 and P115, as above.
Plain numbers are those of [check/PROMISES.md](../check/PROMISES.md) that had evidence, and were kept. [Where the documents disagreed](suspects/disagreements.md) says which of two promises stands.

| | Verdict | Evidence |
|---|---|---|
| P1 | kept | 1, 19; outside |
| P2 | kept | 1, 3, 5, 77; outside |
| P3 | kept | 4, 10, 11, 27; outside |
| P4 | kept | 9; 108 at 13d03029 |
| P5 | kept | 4, 18, 20 |
| P6 | kept | 2, 8, 31 |
| P7 | kept | 24, 42; outside: every audit |
| P8 | kept | 3, 32 |
| P9 | kept | 9, 18, 21, 125 |
| P10 | kept | 119, at 13d03029: 400,000 events of one key, all in reach of each other, on 384 MB. In the simulation a node sent 10 gossip messages a second among 24 nodes, and 10 among 96 |
| P11 | kept | 19, 104; outside: power cuts |
| P12 | kept | 1; outside: power cuts |
| P13 | kept | 1, 22, 51, 75, 80, 103; outside: `one_disk3`, `members_old` |
| P14 | kept | 85, 103; outside: `journals3` |
| P15 | kept | 12 |
| P16 | kept | 46, 55, 64, 86; outside: `keep_power`, `audits_keep` |
| P17 | kept | 46; outside: `keep_power` |
| P18 | kept | 65, 68 |
| P19 | kept | 3, 5, 93, 106 |
| P20 | kept | 38; now as P107 |
| P21 | kept | 34, 53 |
| P22 | kept | 1, 3, 6 |
| P23 | kept | 3, 32 |
| P24 | kept | 3, 32, 36 |
| P25 | kept | 10, 54 |
| P26 | kept | 4, 106 |
| P27 | kept | 15 |
| P28 | kept | 96; no alarm was provoked |
| P29 | kept | 12; 108 at 13d03029 |
| P30 | kept | 32, 106, 107; outside |
| P31 | kept | 43, 59, 90 |
| P32 | kept | 2, 31 |
| P33 | kept | 6, 8 |
| P34 | kept | 7, 31 |
| P35 | kept | 31 |
| P36 | kept | 8 |
| P37 | kept | 30, 35, 45 |
| P38 | **broken** | 17, 37, 38, 52; 94 failed: see above |
| P39 | kept | 9, 16, 33 |
| P40 | kept | 9, 20; outside |
| P41 | kept | 12, 64, 75; outside |
| P42 | **broken** | 12, 35; 124 failed after a restart: see above |
| P43 | kept | 35 |
| P44 | kept | 60, 107 |
| P45 | kept | 13, 107 |
| P46 | kept | 13, 38, 46, 107 |
| P47 | kept | 14 |
| P48 | kept | 14 |
| P49 | kept | 14; outside: streams from where `keep` removes |
| P50 | kept | 61 |
| P51 | kept | outside: one subscriber in each run |
| P52 | kept | 18 |
| P53 | kept | 18 |
| P54 | kept | 29, 62 |
| P55 | kept | 28, 100, 101; one way only: outside `single_node4` |
| P56 | kept | 20 |
| P57 | kept | 20, 22, 79 |
| P58 | kept | outside: `flood_blackout`; the floods of `check/run`, and 124, were refused in part and saved in the end |
| P59 | kept | 63 |
| P60 | kept | 66; outside: `terms`, `holds_mix` |
| P61 | kept | 50, 66, 112 |
| P62 | kept | 22, 104; outside: no other exit |
| P63 | kept | 22, 64, 93 |
| P64 | kept | 75, 103, 104, 105; outside: old windows asked of whole nodes |
| P65 | kept | 24, 98 |
| P66 | kept | 59 |
| P67 | kept | outside: `single_disks_a`, `single_disks_b`, `disk3` |
| P68 | kept | 25; outside: `terms` |
| P69 | kept | outside: `single_disks_a` and `single_disks_b`, which require that finals go on |
| P70 | kept | 85; outside: `journals3` |
| P71 | kept | 47, 83, 110, 111 |
| P72 | kept | 99 |
| P73 | kept | 46, 86, 114 |
| P74 | kept | 67, 68 |
| P75 | kept | 68 |
| P76 | kept | 69 |
| P77 | kept | 56, 67, 89 |
| P78 | kept | 58, 81, 82 |
| P79 | kept | 70, 84, 92 |
| P80 | kept | 58, 83, 111 |
| P81 | kept, with a doubt | 20, 56, 95; in 124 a node said `ready` while it gave no finals |
| P82 | kept | 7, 72, 73 |
| P83 | kept | it follows from P23, P24 and P82 |
| P84 | kept | 21, 41 |
| P85 | kept | 84, 126 |
| P86 | kept | 55, 71 |
| P87 | kept | 4, 41, 74 |
| P88 | kept, with a doubt | 24, 42, 48; outside: `audits_keep`. Not run on folders as a power cut left them ([W18](suspects/disagreements.md)) |
| P89 | kept | 42, 59, 102 |
| P90 | kept | 1, 2, 24, 42 |
| P91 | kept | 115 |
| P92 | kept | 49 |
| P93 | kept | 59, 117 |
| P94 | **broken**, then fixed | 57, 87, 118; 119 failed, and held at 13d03029 |
| P95 | kept | 57, 118, 119; 119 stayed within its heap at both commits |
| P96 | kept | 23, 30, 35, 109 |
| P97 | kept | outside: the Java client in each run |
| P98 | kept | 120; outside; the reproduction `subscriber-on-slow-link-stalls` |
| P99 | kept | 116 |
| P100 | kept | 109; outside: through the Java client |
| P101 | kept, with a doubt | `ConnectorsTest` with a real broker and worker, the tests on `TaskFixture`, `MovingHoldTest`, and five of six reproductions with real Kafka. For the sixth, see above |
| P102 | kept | `ConnectorsTest`, `SourceStartTest`, and the reproduction `source-never-starts-with-keep` |
| P103 | kept | 45, 113; the reproduction `tail-of-quiet-key-ends-with-keep` |
| P104 | kept | 40, 41 |
| P105 | kept | 50, 89, 91 |
| P106 | kept | 44; `bench` was given no wrong answer, and the README was not followed |
| P107 | kept | 8, 30, 107, 109; outside |
| P108 | kept | 45, 121 |
| P109 | kept | 124: every read that was answered had the exact sum. The audit was not run on it |
| P110 | kept | 107 |
| P111 | kept | 106; 108 at 13d03029 |
| P112 | kept | 103 |
| P113 | kept | 104; outside: failing calls |
| P114 | kept | 105; outside: failing reads |
| P115 | kept | 110 |
| P116 | kept | 111 |
| P117 | kept | 21, 125 |
| P118 | kept | 116, 122 |
| P119 | kept | 123 |
| P120 | kept | 127 |

### After the last fixes of 0.2.0

| Commit | Run | Outcome |
|---|---|---|
| dd965fbc | The trial `stalls`; clauses 47, 110, 128 and 129; four scenarios with real power cuts | All promises kept |
| dd965fbc | The trial `gone`, with two replaced disks | **Failed:** [a node halted](bugs/closing-client-halts-a-restart.md), and the run never ended. No final was wrong |
| dd965fbc | Repeated losses with power cuts | No verdict: its own Java driver had been compiled by two runs at once, and did not start |
| 2d0da56c, with the fix | Those last two, once each | All promises kept |
| ed1b1508, whose engine is the same | 7354 new seeds, from 41000001 | No violation. The rest of 20,000 was not run |
