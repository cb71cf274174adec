# The promises, checked after the fixes

Of the 120 promises in [ALL-PROMISES.md](../check/ALL-PROMISES.md), **108 were kept, 0 are broken, and 12 were not judged.** Two runs broke P115, which was then fixed, and one failure is not settled.
"Kept" means only that the evidence below showed no breach. The checker wrote none of the code. Fixes were still coming in, so **this is not a check of the final code**, and it is not a whole one. For the final code, see [the second run](#a-second-run-on-the-final-code).

## What ran

Every node was its own process. The machine was busy, with a load of 60 to 250 on 32 cores, so `--timed` was not used.

| Commit | `check/run --seed 7100` | An independent check with real power cuts: scenario and seed |
|---|---|---|
| 04ea2bab | `files` 0, `stalls` | `journals3` 7101, `one_disk3` 7102, `disk4` 7103, `archives3` 7104, `all_disks3` 7105, `smeared3` 7106, `power3` 7107 |
| d699daf6 | the whole contract; `harms`, `warming`; part 0 of `failures`, `members`, `no-spare`, `gone`, `machines` | `spill` 7108, `journals_apart5` 7109, `keep_real` 7110, `gone_mix` 7111, `journals_apart3` 7121, `frenzy` 7123, `checkpoints` 7125 |
| 968632cd | `moves` 0, `backup`, `growth`, `replay` (see below); clause 110 | `disk4` 7103 |

There was no time for the other parts of those trials, nor for `fleet`, `stale` and `keep`. `check/run` judged 4,136,437 saved copies one by one, and 1,702,108 finals.
The independent check gives each node its own ext4 file system, drops what was not synced, and makes disk calls fail. It judged 827,989 events through 1,571 faults, on clusters without TLS.

## What failed

| Run | What happened | Whose fault |
|---|---|---|
| Clause 110, twice | On six nodes two holders were rolled back, and nothing noticed. 40 saved events were in no log, and an owner gave the final 0 for some | The system's: only a lane's own holders had read it. [Fixed](bug-two-rolled-back-drops-new-events.md) |
| Clause 110, after that fix | Finals of the lost events differed after `--accept-loss` | The new clause's: that gives up Agreement for the named times. It now requires that they are named, and that the audit fails |
| Clause 49 | The token `hold` could read | Stale: it has that right now. The clause also tries a token that may only hold |
| Clause 109; trial `harms` | The first misread a receipt, and the second chose an empty file to damage | The new checks' own code. Both were corrected, and run with the same seed |
| Trial `replay`, 95 | Finals did not wait, and the final was right. By its status, a stand-in had copied the lane's whole past when the second holder died | **Not settled.** The fault's premise, that no running node has those entries, did not hold. Why it copied them was not traced, and the trial was not changed or run again |
| `disk4` | A start under failing disk calls exited with 75 | Stale: 75 is now allowed there in place of 78. It held with the same seed |
| `journals_apart5` | 404 for ids whose only saved copy was over a horizon from the `sent` that was asked | Stale. A copy within a horizon must now be found at any age. The same record then held |

Clauses 107, 108, 109 and 116 fail at b356b388, as they should. The other new checks were not tried there.

Eleven known bugs of P94, P95, P98, P102 and P103, about large reads and about subscribers, had no fix at these commits, and this check does not make their requests. At eeee1d93 the reproductions of
[forwarded-asks](bug-forwarded-asks.md), [subscriber-on-slow-link-stalls](bug-subscriber-on-slow-link-stalls.md) and [subscription-ends-through-stale-node](bug-subscription-ends-through-stale-node.md) passed. The others were not run here.

## A second run, on the final code

Another checker, who wrote none of the code, ran these at a313a9e8, once each, and changed no check. Every node was its own process. The load was 20 to 160, and after the first 11 minutes four clusters shared 12 to 14 cores, so `--timed` was not used. No time limit was missed.
**No saved event was lost, and no final was wrong. Two of the 14 independent scenarios failed**, as told below.

| | Ran | Verdict |
|---|---|---|
| `check/run --seed 8200` | the whole contract; `fleet`, `stale`, `keep`, `harms`, `gone` 1; of `failures`, the long cut, the lost quorum and the start of all but one | All kept: 90 numbered checks, on 1,614,906 saved copies beside the floods |
| The independent check | `net_tls` 8201, `journals3` 8202, `frenzy` 8203, `clocks` 8204, `single_links3` 8205, `members_tls` 8207, `net4` 8208, `hot` 8209, `journals4` 8210, `stale_blocks` 8212, `nofiles` 8213, `single_links6` 8214 | Held |
| The same | `graceful` 8206, `holds_mix` 8211 | **Failed.** All 14 together judged 794,877 events through 1,255 faults, 259 of them power cuts |

Checks 20, 61, 62, 73, 82, 84, 86 and 92 ran for the first time since the fixes. So P50, P56 and P85, which the table below has as not judged, were kept.
Not run: the rest of `failures`, `gone` 0, `members`, `machines`, `no-spare`, `files`, `moves`, `stalls`, `warming`, `replay`, `backup`, `growth`, and the other independent scenarios. Check 95 has passed in neither run.

| Failure | What happened | Verdict |
|---|---|---|
| `graceful` | A node that was cut off answered 10 look-ups with a saved repeat, though an earlier copy counts. Each answer was marked `provisional`, and other nodes gave that batch's earlier copies as `final` | P45 is kept: while a look-up is provisional, another copy may yet count. That mark came with the fixes. The check is older, and goes by the furthest node's frontier |
| `holds_mix` | Two of four nodes lost power 0.2 s before a third got SIGTERM. Its lane had no majority, so it answered `unknown` for six batches | That is the only true answer, and P60's receipts were given. But "none is left in doubt" in members.md at this commit is **untrue for a lane without a majority** |
| `replay`, 95, in the first run | Read from its record and the code, and not run again. Two stand-ins copied three lanes whole: just those in which they replaced the first follower, which is the relay. A feed that is asked of a still empty copy can only start where its gap does, and notes all from there as awaited (`LaneFeed.startAt`, as at b356b388) | No bug: [history.md](../docs/history.md#when-a-gap-is-filled) lets a stand-in copy what a relay asks for. The fault does not make sure of its premise, and **can fail again**. No log shows the request itself |

## Each promise

Plain numbers are those of [check/PROMISES.md](../check/PROMISES.md) that had evidence, and were kept. "Outside" is the independent check.

| | Verdict | Evidence |
|---|---|---|
| P1 | kept | 1, 19; outside: 840,470 receipts |
| P2 | kept | 1, 3, 5, 77; outside: 827,989 events |
| P3 | kept | 4, 10, 11, 27; outside: 1,139,184 finals |
| P4 | kept | 9, 108 |
| P5 | kept | 4, 18; not run: 20 |
| P6 | kept | 2, 8, 31; events without a time are refused |
| P7 | kept | 24, 42; outside: every audit |
| P8 | kept | 3, 32 |
| P9 | kept | 9, 18, 21 |
| P10 | kept | outside: `spill`: floods with `memory_mb=2`. Gossip was not judged; hot keys were not tried |
| P11 | kept | 19, 104; outside: 375 power cuts |
| P12 | kept | 1; outside: 375 power cuts |
| P13 | kept | 1, 22, 51, 75, 80, 103; outside: `one_disk3`, `smeared3` |
| P14 | kept | 85, 103; outside: `journals3`, `journals_apart3`, `journals_apart5` |
| P15 | kept | 12 |
| P16 | kept | 46, 55, 64; outside: 6,813 answers of 410; not run: 86 |
| P17 | kept | 46; outside: `keep_real` |
| P18 | kept | 65, 68 |
| P19 | kept | 3, 5, 106; not run: 93 |
| P20 | kept | 38; now as P107 |
| P21 | kept | 34, 53 |
| P22 | kept | 1, 3, 6 |
| P23 | kept | 3, 32 |
| P24 | kept | 3, 32, 36 |
| P25 | kept | 10, 54 |
| P26 | kept | 4, 106 |
| P27 | kept | 15 |
| P28 | kept | 96; the alarm rose, rightly, in the failed runs of 110 |
| P29 | kept | 12, 108 |
| P30 | kept | 32, 106, 107; outside: 8,636 lists |
| P31 | kept | 43, 59, 90 |
| P32 | kept | 2, 31 |
| P33 | kept | 6, 8 |
| P34 | kept | 7, 31 |
| P35 | kept | 31 |
| P36 | kept | 8 |
| P37 | kept | 30, 35, 45 |
| P38 | kept | 17, 37, 38, 52 |
| P39 | kept | 9, 16, 33 |
| P40 | kept | 9; outside: 87,655 results; not run: 20 |
| P41 | kept | 12, 64, 75; outside: 1,604 answers of 503 |
| P42 | kept | 12, 35 |
| P43 | kept | 35 |
| P44 | kept | 60, 107 |
| P45 | kept | 13, 107 |
| P46 | kept | 13, 38, 46, 107 |
| P47 | kept | 14 |
| P48 | kept | 14 |
| P49 | kept | 14; outside: 1,835 streams |
| P50 | not judged | not run: 61 |
| P51 | kept | outside: one subscriber in each run |
| P52 | kept | 18 |
| P53 | kept | 18 |
| P54 | kept | 29; not run: 62 |
| P55 | kept | 28, 100, 101; reads and copies only |
| P56 | not judged | not run: 20 |
| P57 | kept | 22, 79; not run: 20 |
| P58 | kept | outside: floods in `spill` and `all_disks3` |
| P59 | kept | 63 |
| P60 | kept | 66 |
| P61 | kept | 50, 66, 112 |
| P62 | kept | 22, 104; outside: no other exit |
| P63 | kept | 22, 64; not run: 93 |
| P64 | kept | 75, 103, 104, 105; outside: 11,136 old windows |
| P65 | kept | 24; outside: `one_disk3`, `archives3`; not run: 98 |
| P66 | kept | 59; outside: `archives3` |
| P67 | kept | outside: 33,975 failed or delayed calls |
| P68 | kept | 25; outside: 80,820 refusals |
| P69 | kept | outside: `power3`, `frenzy`; that finals go on meanwhile was not required |
| P70 | kept | 85; outside: 153 comparisons |
| P71 | kept | 47, 83, 110, 111; see P115 |
| P72 | kept | 99 |
| P73 | kept | 46, 114; not run: 86 |
| P74 | kept | 67, 68 |
| P75 | kept | 68 |
| P76 | kept | 69 |
| P77 | kept | 56, 67, 89 |
| P78 | kept | 58, 81; not run: 82 |
| P79 | kept | 70; outside: `gone_mix`; not run: 84, 92 |
| P80 | kept | 58, 83, 111 |
| P81 | kept | 56; not run: 20; 95 failed for want of its premise: see above |
| P82 | kept | 7, 72; not run: 73 |
| P83 | kept | it follows from P23, P24 and P82 |
| P84 | kept | 21, 41 |
| P85 | not judged | not run: 84 |
| P86 | kept | 55, 71 |
| P87 | kept | 4, 41, 74 |
| P88 | kept | 24, 42, 48; outside: 21 running clusters |
| P89 | kept | 42, 59; not run: 102 |
| P90 | kept | 1, 2, 24, 42 |
| P91 | kept | 115 |
| P92 | kept | 49 |
| P93 | kept | 59, 117 |
| P94 | not judged | 57, 87, 118; these held, but its known bugs were open at these commits: see above |
| P95 | not judged | 57, 118; as P94 |
| P96 | kept | 23, 30, 35, 109 |
| P97 | kept | outside: the Java client in each run |
| P98 | not judged | outside: 195,474 finals; as P94 |
| P99 | kept | 116 |
| P100 | kept | 109; outside: through the Java client |
| P101 | not judged | no Kafka here; `ConnectorsTest` has one |
| P102 | not judged | as P101 |
| P103 | kept | 45, 113; not `tail` with `keep`: see above |
| P104 | kept | 40, 41 |
| P105 | kept | 50, 89, 91 |
| P106 | kept | 44; `bench` was given no wrong answer, and the README was not followed |
| P107 | kept | 8, 30, 107, 109; outside: 14,170 malformed copies |
| P108 | kept | 45; `unknown` was not judged |
| P109 | not judged | it takes 92 million events in one window |
| P110 | kept | 107 |
| P111 | kept | 106, 108 |
| P112 | kept | 103 |
| P113 | kept | 104; outside: exits with 75 under failing calls |
| P114 | kept | 105; outside: failing reads in `archives3` and `all_disks3` |
| P115 | kept | 110; **broken at 04ea2bab and d699daf6**, kept at 968632cd |
| P116 | kept | 111 |
| P117 | not judged | 21 covers only a wrong clock among running nodes |
| P118 | kept | 116; another cluster was not tried |
| P119 | not judged | only its own tests |
| P120 | not judged | only its own tests |
