# An independent check

**Problem.** The simulator and `bench` share code and assumptions with the engine. A promise that all
three misread would pass everywhere. So `check/` was written from the documents alone, in another
language, and sees only what a user sees.

**Choices.**

- *Whose record is the truth?* The audit's export would be simplest, but then a lost event would
  vanish from both sides. Our own receipts are the truth; the export only settles copies in doubt.
- *Sleep, or wait?* A fault that lasts a fixed time proves nothing on a slow machine. Each stays until
  the cluster has shown the promised behaviour, or 30 s have passed. The 2 s bar is a separate switch.
- *Can it fail?* Each run forges its own history, at least once for each promise, and fails unless each forgery is noticed.

**A wrong guess.** We expected kills, pauses and cuts to leave many copies saved without a receipt. In
the first long run there were none among 527,225, so that path was untested. A producer that hangs
up after 1 ms was added; the next long run had 7,596.

**What it found first.** No wrong final. But `GET /v1/windows/{window}` on a node that was cut off gave
50 of 65 keys, all marked final; damaged finals stayed damaged unless somebody read them; and `audit`
took a deleted file of recent finals for a torn tail.

## Extending it to a fleet that changes

Stand-ins, changes of members, honest look-ups, limits and narrowed clocks added 22 promises (55 to 76). They were again
written from the documents. One cluster could not serve them all, since some need twelve nodes, some no spare node, and some
other settings. So there are five *trials*, and all have the same load and are judged by the same promises.

**What it found.**

| found by | the bug |
|---|---|
| 65 | A replaced process that woke never stopped if its replacement was reachable, which is the ordinary case. Its peers' transport turned it away before any lane could tell it. It saved nothing. It did stop behind a cut, the harder case that everyone had tried |
| 22 | After a power cut, `start` said that a dead node was running, and started nothing. It takes any process or thread of the cluster with the recorded pid for that node, and pids come round within minutes on a busy machine. We inferred this from the files, and then reproduced it by hand. Clause 40 now does so |

**Where the check was wrong.**

| promise | what was wrong | what replaced it |
|---|---|---|
| 20 | It expected `held_back_by` to name a dead node. That field names the homes of stalled lanes, and a lane whose two other holders die has a live home. Earlier seeds had never drawn that | It must name exactly the stalled lanes' homes, and the list of members must show the dead and a stall |
| 29 | It slept for 35 s, for a rule that no longer exists | It waits 15 s if there is a spare node, and else 35 s, and then also checks every lane's holders |
| 30, 35 | They expected unknown input to be ignored, and zeros from before the cluster's start. The contract had changed | They expect `malformed`, 400 and 404 |
| 74 | Three attempts at lying misled nobody. Many simulated clocks have the true time at an edge of their intervals, which rules a lie out, and among twelve nodes no node seemed to have all the liars as witnesses | The honest clocks are first set right, and six nodes with `clock_faults=2` must all be each other's witnesses. Two liars then mislead nobody, and three do |

Without 74, which demands that one liar too many does harm, 73 would have passed on lies that tested nothing.

Clause 40 and its like also expected exactly three nodes to answer `?local=true` while a stand-in was still leaving. They now
require three right answers at once, no wrong one, and exactly three once the stand-in has gone, which it must. Clause 76 came
from a bug that a review found, and failed until that was fixed. With `--set away_after=60s`, 62 fails on real nodes, as it should.

## Batches in doubt, and promises without exceptions

**Problem.** The flood's totals had only to lie between the batches that were confirmed and all that were sent. So one lost batch
could hide among those in doubt. The self-test showed this by failing, and was then wrongly changed to forge a larger loss.

| option | cost | verdict |
|---|---|---|
| Judge every flood event from the export | Up to 50 million records in one trial | Too slow and too large |
| Send a batch again until it is confirmed | None | Impossible: after a horizon it is refused |
| Export only the batches in doubt, and keep a bit for each of their events | 9 to 121 batches in a trial | Chosen |

The totals must now be exact. The forgeries lose one batch, one event and one cent, and lose or invent one event of a batch in
doubt. One batch every 10 s is abandoned, so they always run beside doubts, and the short run now has a small flood.

**The new promises** (76 to 92) were written from the contract's words, and tried on the code from before the fixes:

| promise | on the earlier code |
|---|---|
| 76, 89 to 91: sizes, older folders, warnings | Broken |
| 78: never fewer than `replicas` voters | Broken, even with spare nodes, since every swap passed through two holders |
| 80: a restored backup | The lane split, and the audit failed (24). A first version emptied *every* other disk, and found nothing |
| 84: half of the regions | `--gone` never ended |
| 85: unreadable logs | All nodes saved events and gave finals on new lanes |
| 86: `keep` on one node | 410 with `keep = 0`, which spread to a second owner |
| 87: idle polls | Finals were up to 44 s late |
| 92: `--gone` beside a node that is cut off | Kept. The known bug needs a cut within a change of holders, which only the simulation can aim at |

79 and 81 to 83 were not run on that code. 88 failed after a power cut, on code that lacked its fix.

On the first versions of the fixes, these checks found four more things:

| promise | what was seen |
|---|---|
| 85 | With noise in every file, and not only in the logs, all nodes overwrote their logs and began new lanes, and the audit passed |
| 9 | After `--accept-loss` among three nodes, the frontier was up to 876 ms ahead of the true time, and windows were final up to 300 ms early |
| 86, 64, 15 | A node that had run with a short `keep` went on giving 410 to `?local=true` with `keep = 0`, and called itself whole |
| 58 | A node crashed when it was asked whether it is whole just after a change of members |

**Side by side.** The whole check took an hour. Its trials are now dealt out to 22 parts that run at once, at the rates of the run
below, and one trial keeps the heaviest load.

## Snapshots, holds and entries that no running node has

Promises 93 to 96 came from the new pages. This time the writer had also read parts of the engine, to review its tests, and took from there the wording of one
message and the name of the folder `progress`. The faults of `members` are now dealt out to three clusters, with two or three removals each, and four short trials share two parts.

| promise | where the check was wrong | what replaced it |
|---|---|---|
| 95 | Its first version restarted three nodes of six, which can't check their clocks, and so never began to replay | It has a cluster of nine, in which most regions keep a node |
| 82 | It let its event age for 120 s, since stand-ins used to copy the last 90 s at once. They now copy 109 s, rounded up to whole files. With seed 21 the refusal ended 2 s before the event, and an audit of the three survivors found the event, and lacked entries in just the two lanes that were named | The event ages for the documented 109 s and 45 s more. The refusal must cover it as before |

## Chunks, segments and detours

When history became chunks and segments, someone who wrote none of that code listed the promises again. The brief and the contract were unchanged. The guides had six that
nothing checked from outside, and they became promises 97 to 102, in the new trials `files` and `moves`. Each was kept on one crowded machine, and each of their forgeries was caught.

- **The old disk faults had shrunk.** "Corrupt a log" now reaches only the journal, which has the last minutes at most, and nothing damaged a chunk. A fault whose pattern matches
  no file used to pass in silence, and now ends the run.
- **Equal chunks are not equal bytes.** Of 29 chunks that three holders had under one name, 4 differed in their bytes. The guide promises only names and running hashes, so 97 compares names, and the audit the entries.
- **A wrong guess.** We first required the audit to fail when an open chunk of a young cluster is damaged or deleted. It passes, because none of that chunk is synced yet, and the journal has all of it.
  The audit's guide now says so, and 102 damages a closed chunk.
- **Not checked:** that a running node finds damage without a restart. The flood writes faster than the usual scrub reads.

**Promise 93 failed once, and the check was wrong.** With seed 21, an owner that was paused for 20 s gave the right finals, but took no snapshot. The check took it to be 20 s behind. But its peers
go on writing to its sockets until they close them, after 5 s of silence, and it reads all that when it wakes. So it was about 15 s behind, which is exactly the limit. We paused real nodes under a light load:

| pause | took a snapshot | relays that read the lanes again |
|---|---|---|
| 16, 17, 18 and 19 s | 0 of 4 | 0 |
| 20 s | 3 of 4 | 0 |
| 30 s | 2 of 2 | 0 |

Those without a snapshot caught up from the backlog, as the guide says. The pause is now 30 s, since no relay sends for more than 10 s without credit. What is required is unchanged.

## The latest run

This was `check/run --seed 22` at commit 83629f6f, after history had become files, with each of its 26 parts on a virtual machine of eight cores.
24 parts kept every promise. In the other two the check was wrong, and [a second reader](tests-and-luck.md#the-last-changes-to-the-outside-check) agreed.

| Part | Promise | What happened | What was done |
|---|---|---|---|
| `machines`, 0 | 9 | Three of six clocks were 15 ms ahead together, one more than `clock_faults` allows. A window's finals, with the right values, came 7 ms before its true end | The guarantees now say that this can happen. The check allows finals to be early by that error, and only while too many clocks are ahead |
| `files`, 0 | 97 | The check stopped waiting when the emptied holder closed the chunk that it had joined halfway. A moment later all three holders had closed the same next chunk | It waits for a chunk that all three have begun |

After the last change to the system (33bbe359), those two parts and seven others, which include all that break links, ran again with the same seed and kept every promise.

An earlier run with this seed, at f814c6ff, broke promise 99 in `fleet`: a former owner still had files of an archive. We did not keep its folders. The simulation
found such a bug at the same time, and since that was fixed the part has passed twice.

## The run at 5dc6bce

This was `check/run --seed 14` at commit 5dc6bce, after the last change to the system, with each of its 21 parts on a virtual machine of eight cores.
**Every promise was kept.** Part 0 of `machines` first crashed in the check's own code, which looked for finals older than 5 s before there were any.
It now waits for ten windows before it loses a disk, which a second reader found at least as strict. That part was then run again with the same seed.

## The run before it

This was `check/run --seed 12`, on the commit "Make strict again what a second reader found weaker, and clarify the guarantees", with each of
its 21 parts on a virtual machine of eight cores. **Eighteen parts kept every promise, two broke one each, and one was not judged.** That one,
part 0 of `members`, was stopped in its last fault after 13 minutes, since each removal copies the flood's history, which takes up to five.

| part | promise | cause | what was done |
|---|---|---|---|
| `stalls`, 0 | 85 | The system. With noise in every file, nodes started, and kept only their logs | Such a folder is [refused untouched](unreadable-data.md#where-the-formats-version-is-kept) |
| `gone`, 1 | 82 | The check. `--gone` was refused, but did not name the lane that the check had chosen | The check is replaced, as below |

The check of 82 waited until the *cluster* was old enough for stand-ins not to copy all of a lane's past. But it had drawn a node that the
fault before had just added. We repeated the run with the same seed, which failed in the same way, and copied all folders at the refusal. The
node had started 73 s earlier, and no stand-in reported a gap in its lane. An audit of all six folders passed. An audit of the three survivors
alone lacked entries in exactly the two lanes that the refusal had named. So the refusal was right and complete.

The check now saves an event in the chosen lane, and counts the same wait from then. It is also stricter. It used to accept the node's
name and a time anywhere in the refusal, and now requires a span of that lane that covers the event's window.

After these two changes, each of the two parts ran once more with the same seed, and kept every promise. The other parts have not been repeated.

## An earlier run

On the commit "Record four findings of the simulation, and what stays open". Each command ran once. **All 75 promises and clauses
that are enforced were kept,** and all 279 forged histories were caught. Promise 26 is only reported, and no window was over its 2 s.

All ten commands ran side by side on 32 cores that had other work too, and the load average passed 200, so the times are noisy.
To fit, the trials ran with `--seed 31 --rate 1000 --flood 20000`, which is half of the usual rate and a fifth of the usual flood.
The faults of `failures` were split between two clusters, and the first had `--flood 100000`.

| trial | faults | copies sent | saved with a receipt; without | the flood's events | slowest window |
|---|---|---|---|---|---|
| `failures`, first half | 16 | 562,101 | 435,968; 18,243 | 50,200,000 | 1.07 s |
| `failures`, second half | 16 | 526,082 | 350,472; 22,014 | 9,540,000 | 0.93 s |
| `machines` | 9 | 509,568 | 365,737; 9,823 | 9,410,000 | 1.46 s |
| `members` | 11 | 826,960 | 576,029; 11,425 | 13,755,000 | 0.77 s |
| `fleet`, with `--wan` | 5 | 229,189 | 177,379; 4,334 | 6,495,000 | 1.21 s |
| `no-spare` | 7 | 1,084,879 | 444,775; 52,228 | 10,800,000 | 1.17 s |

The slowest window leaves out faults that must stall finals, and most restarts. The trials judged 1,453,692 finals against the
reference, 45,986 answers to look-ups and 32,018 readings of narrowed clocks. The contract's clauses made 3,200 comparisons.
A few promises rest on little: 19 on two observations, 25 on one, and 61 on one cut.

Later changes to the engine have had only `check/run --short`. After "Probe an idle journal's disk with a write, so that a hang is
noticed", all was kept, with 20,518 copies saved. So it was at "Record the latest run of the outside check", with 15,280.

Not run at all: `--timed`, `replicas = 5` under faults, and the
[known hole](../docs/reference/failures.md#nodes) in which a replaced process splits a lane that had two holders. This check does not draw that
sequence of faults, so its passing says nothing about it.

## A review of changed tests

Someone who wrote none of these changes asked of each whether it is as strict as before.

| change | as strict? | what was done |
|---|---|---|
| A torn tail of finals is damage; a flipped byte must fail the audit (9163e92) | Stricter | |
| `bench` counts events given up as `shed` (053121e) | **No.** Such a run was never `sustained`, but it passed and exited 0, even if every event was shed | Shed events are `unacknowledged` again |
| The client's deadline of 25 s, and the cap on open samples | Yes. Giving up sooner fails sooner, and any sample left open still fails the run | |
| `SalvageTest` starts the nodes before the salvage (cbd3c02) | **No.** Two folders that were still empty were no longer salvaged | It runs both ways |
| Holds that raced the frontier are tried again (62de947) | **No,** in two of three: a false `frontier-passed` was tried again too | Only once that time has really come. `SavedEventsFixture` still retries a 503 |
| `LaneFixture` (cf6407d); stamps, halts and retries in the simulation (da9e587) | Stricter. The new fault changes what each seed draws, but `PlantsTest` searches for its seeds | |
| `MeasuredRun` warms up for 2.5 s (cd62630) | **No.** It hid the peers of a start: at 400 nodes, seed 1, the busiest has 79 when steady but 122 from boot until then, against a bar of 100 | It reports both |

A shed event can't have been saved unnoticed. The client ends an event as `overloaded` only if no attempt is
open or in doubt, and a refused copy that was counted all the same would show as `doubled`. A cluster that
stays down fails by `missing_finals`.

## A second review

The same question, for the changes since e09c201.

| change | as strict? | what was done |
|---|---|---|
| `HedgedReadsTest` allows two owners' finals for each window (8fa3834) | As the standby requires; the backlog's limit is the same. But only the sum was bounded | No window may come thrice, nor twice from one owner |
| `FeedRoutingTest` works out the relay that it slows | Yes. It still fails if a silent stream is asked for again: we tried | |
| `JavaClientTest` holds a node that can't lose its lane, and no longer retries (dea7b3b, bec7a1b) | **No.** No plain hold succeeded in it any more | One does. Clause 52 has the hold that is lost |
| Two listings of pairs now wait for their final (bec7a1b) | Yes. Nothing promises that one node is final because another is. Clause 32 lists without waiting, once all owners are | |
| `OwnerPropertiesTest` has a fixed seed (015571a) | It no longer searches. The seed hides nothing that we could find: ten times the tries passed on random seeds | |
| `StreamProgressTest`, `PlantsTest`, three races (0ae376f) | Yes: the same expectations, and the same 1,000 seeds | |
| The simulation breaks at most one link for good among three or four nodes, and asks no named owner across it | Both are limits of a new fault, and excuse no old one. The second was in no document | It is in the binary protocol's. Promise 28 reads across such links |
| Four in five seeds shorten the 30 s before a pledge | Yes: a seed is too short to reach them. But nothing automatic ran the real 30 s on real nodes | Promise 29 does |
| `bench` counts connections over the measured period only (0548049) | Yes: so the contract defines it, and no verdict depends on it. The higher figure of a start is [still given](gossip-shape.md) | |
