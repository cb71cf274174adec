# One mechanism for each job

**Problem.** At commit e2f38a3 the engine did several jobs more than once: two copiers of history, three scrubbers, six ways round a broken link, eight
kinds of small durable file, and 158 named times. Cold history and views would each have added another copier. We set out to leave one mechanism for each job,
with fewer lines than before and the same speed. [The architecture](../ARCHITECTURE.md#one-mechanism-for-each-job) lists the mechanisms. This page says what that came to.

| Part | Its own page |
|---|---|
| History as files, with one copier, scrubber and policy | [one-history.md](one-history.md), [chunks.md](chunks.md), [segments.md](segments.md) |
| Broken links | [forwarding.md](forwarding.md) |
| Small files, base times, a lane's roles | [state-files.md](state-files.md), [base-times.md](base-times.md), [lane-roles.md](lane-roles.md) |
| An event's way, and smaller twins | [an-events-way.md](an-events-way.md), [small-twins.md](small-twins.md) |
| Names, and where tests live | [names.md](names.md) |
| The build and the client | [static-analysis.md](static-analysis.md), [client-on-netty.md](client-on-netty.md) |

## The engine did not get shorter

Lines of Java, with comments and blank lines. `host` was a package of `engine`, and `testkit` part of `simulator`. Local clusters moved from `cli` to `server`.

| Module | Main code, before | after | Tests, before | after |
|---|---|---|---|---|
| `protocol` | 5,320 | 5,404 | 636 | 649 |
| `client` | 2,314 | 2,159 | 196 | 692 |
| `engine` | 33,168 | 33,340 | 1,098 | 10,392 |
| `host` | 0 | 1,382 | 0 | 357 |
| `server` | 10,999 | 12,752 | 2,216 | 4,025 |
| `cli` | 7,937 | 6,533 | 4,674 | 2,778 |
| `bench` | 6,632 | 6,846 | 1,193 | 1,159 |
| `simulator` | 9,608 | 7,027 | 11,888 | 4,704 |
| `testkit` | 0 | 2,860 | 0 | 318 |
| `connect` | 929 | 959 | 520 | 520 |
| `fuzz` | 0 | 0 | 1,668 | 1,840 |

So `engine` and `host` together grew from 33,168 lines to 34,722, by 4.7%.

Where the lines came from:

| Cause | Lines |
|---|---|
| Longer names, which make the formatter wrap more lines | +690 |
| History. `history`, `lane.store` and the archive's classes together came out as long as the code that they replaced, and then grew with the fixes below | about +700 |
| Forwarding, less the detours that it replaced outside the copiers. It now also covers gossip and queries | +70 |
| Merged twins and types for states | about −300 |
| The rest, mostly annotations for nulls and their imports | about +400 |

The first and third rows were counted, and the others are estimates from the packages' sizes.

**Wrong guess.** We expected history to lose 2,500 lines, since one copier would replace two. But most of the old lines were rules, and no rule could go: torn writes,
damage on every copy, full disks, a `keep` that was made longer, accepted losses. The new code also does more. It chains hashes, frees a former holder's disk, and
starts in a time that does not grow with history.

**Next ideas.** The write-ahead log and the history files each have their own record framing, mark of what is synced, and scan for a torn tail. Snapshots fetch
stored windows by a protocol of their own, although the copier can now read open files.

## Nor did it keep its speed on few nodes

At 48 nodes, CPU and times are within 3% of before. On six nodes at 2,000,000 events a second, CPU per event rose by 21%, in all six pairs of runs
([the figures](earlier-benchmarks.md)). We do not yet know why. A trial of writing each entry twice had cost nothing that we could measure, the chunks alone cost 3%, and a profile
that left out the collector showed about 3% too. We trusted those, and timed the whole change too late. The cause lies between e2f38a3 and 3fc10e53.
Next we would read each thread's time, including the collector's, and time the commits that moved the archives (679f9387) and the client (1dbcdc04).

## What the rewrite broke, and what found it

The first sweep of 20,160 seeds on the new storage found nothing wrong with it. That was too easy, and these were found afterwards. [bugs.md](bugs.md) has the details.

| What was wrong | Found by |
|---|---|
| A power cut, with different damaged entries in two journals, could silently lose a saved event | A review that set out to break it. In 800 seeds the simulation had damaged only 24 bytes of journals; it now damages 233 |
| A follower's memory grew without bound while its chunks could not be written | The same review |
| An archive that could not be read ended a node's start | A second reading of two tests that had been changed to pass |
| No seed checked that a former holder frees its files, since the check looked for a file name that had gone | A second reading |
| Four planted bugs were searched for in no seed, after a constant was renamed | Running the plants |
| Stand-ins copied whole chunks of old entries at once | The outside check, promises 82 and 95 |

Three of the six were checks that had stopped checking. After a rewrite, a passing test means little until it has been seen to fail again.

## The last sweeps

Each has a little over 20,000 new seeds.

| Commit | Seeds that failed | Since then |
|---|---|---|
| 0a3e7fe7 | 4, in freeing and refilling archives | fixed |
| fe26aaed | 8401234, a release of files that ran too late, and 8417478, a blind spot of the check | fixed |
| 83629f6f | 8529739, a lane behind two one-way cuts | fixed |
| 33bbe359 | 8663100, a slow recovery after a flood | [open](bugs.md) |

None lost a saved event or gave a wrong answer.
