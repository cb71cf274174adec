# An attack on the answers

After the fixes since b356b388, we looked only for a saved event that is lost or counts twice, a wrong final, and an owner that halts at every start. We found none.

The owners' spills begin at sizes that the simulator never reaches. So most runs used a throwaway *shrunken* build: pages of 8 events, 4 tables of ids with fingerprints
of 9 bits, totals of 4 keys, and the least thresholds for thinning, pausing and long reads. The runs of one owner drew settings, budgets from 1 KB, hot keys, every form
of id, wide stamps and chains of up to 200 resends. They asked at random moments, and compared each final answer with the oracle.
Of four bugs planted to try that comparison, it found three within seconds. It missed the fourth, trusting another author's `FORGOTTEN` marks, which `ForgottenCopiesTest` is for.

| What was suspected | Verdict | Evidence |
|---|---|---|
| Spilled totals, pages or ids, or a join in slices, give a wrong final | dismissed | 6,900 shrunken runs of one owner and 800 at the real sizes, with kills, power cuts, and slow, full and failing disks. 4,200 more shrunken ones with the wider locators |
| A window that was read only for its ids, a preview or a recomputation answers as final | dismissed | Most of those runs drew skips ahead, damage to archives and spill files, `keep`, and lanes that had removed events |
| Thinning, at a start or later, forgets a copy that another needs | dismissed | The same runs. A copy is forgotten only between two that are within two horizons of each other, and one of those drops whatever it would |
| A look-up denies an event whose copy is marked `FORGOTTEN` | dismissed | After a restart a shard does, until it has the later neighbour again. `LinearizableLookUps` passes a denial on only when the feeds have brought that neighbour |
| Snapshots and their digests go wrong beside the spills | dismissed | 1,120 seeds of the simulator on the shrunken build, 520 of them with a small budget and many resends. One was late: with 2.6 KB of memory and a flood on one key, a count took about 40 s. Given time, all its checks passed |
| Real threads race on pages, marks or spilled ids | dismissed | Read for each job. One run of six processes with small pages, `memory_mb=1`, 30% resends, two kills, a pause and a wipe: the bench's check passed, and the audit matched 5,451 finals |
| Ingest saves an event that owners read otherwise, or can't read | dismissed | Of 2.9 million batches, most with flipped or inserted bytes, 4.1 million events were accepted. Each came back equal from a page, and had the identity of its usual spelling |
| Sums beyond 64 bits go wrong when events are taken out again, or in a block | dismissed | 300,000 windows against `BigInteger`, 49,210 of them beyond 64 bits |
| The check for rollbacks stops a sound lane whose old terms are forgotten | dismissed | An unknown term is never compared. 400 of those seeds remembered 2 terms in place of 256 |
| The simulator looks up settled events only with `keep = 0` | fixed | It now does so under any `keep`, for the newest one too, and accepts a 410 only if the event's own window is removed. A planted 410 that came before the search failed seed 37 |
| The fuzzer's `archive` target hangs | fixed | [audit-walks-idle-time](../bugs/audit-walks-idle-time.md) |
| The fuzzer's `journal` target allocates 1.9 GB | fixed | The target itself formatted the list of damage once for each entry of a long range that it knew to be damaged. It now skips such a range |
| The fuzzer's `restart` target allocates 128 MB, where 126 are allowed | dismissed | That input damages 30 files. Without Jazzer's hooks it takes 60 MB, and an undamaged start 36. The allowance is unchanged, so a long run may report this again |

Each of the 18 targets was given two minutes, and `archive`, `journal`, `restart` and `peer-messages` four more. The last two managed only about 1,500 and 1,000 inputs.
