# Quick CI

**Problem.** `.ci/run` took 41 to 52 minutes on 32 cores, most of which stood idle. It ran three stages in a row, each Maven stage took 11 modules in a row,
and 154 slow tests with real processes ran one at a time, since they could take each other's ports.

## Running side by side

| Option | Outcome |
|---|---|
| `mvn -T` | Not built. A module would wait for the tests of those that it uses, and the modules form nearly a chain |
| A scheduler of our own, on JUnit's console launcher | Not built. It could start the longest class first, but would repeat each module's test settings |
| One Maven run for each job, each in a copy of one build | Chosen: `.ci/slow`. Every class belongs to one job by its path, and `mvn -B verify` runs beside them |

Jobs with real processes start up to 18 JVMs in all, each with 250 ports of its own. Simulated jobs run at the lowest priority, since only real clocks can time out.
`TasksTest` was split into 14 classes, or it alone would have set the time.

One whole run at 11501e92, on a 32-core Xeon that other tests were also using, took 9 minutes 24 s, and 177 CPU minutes. It found one real fault, in a story.

| Job | Ended after, s |
|---|---|
| The models | 207 |
| `bench`; `others` | 240 |
| `connect` | 260 |
| `cli` | 328 |
| Plants | 463 |
| `mvn -B verify` | 518 |
| Simulated stories | 562 |

177 minutes on 32 cores are 5.5, so that is the floor. The stories take 80 of them, and are where to look next.
A second run, at 2d0da56c, shared the machine with a sweep of seeds on 30 threads and three checks on real processes. It took over 14 minutes, and ended on two stories
that each use one core for minutes, in `FailureCostTest` and `SnapshotTest`.
On two busy cores, `mvn -B verify` alone took 9 minutes 45 s at 43a943f9, which leaves little room for more quick tests.

**What went wrong first.** Two tests failed in the first run, both through the new arrangement. With only 250 ports, a random choice gave a broker and a cluster the same ones before either
had bound them, so `Ports` now goes round its range. And a JVM that was used for several classes stopped the shared clusters after the first, so each class now gets a new JVM.

## Fewer at once

A failure that came of starving, or might have ([tests-and-luck.md](tests-and-luck.md#a-failure-without-a-name)), cost more than any minute that was saved. The jobs with real clocks had ended after 4 to 8 minutes, and the stories after 12.
So those jobs now start 11 test JVMs in place of 18. Each job has a session of its own, since Linux shares the cores out among sessions, and every node has one. Simulated jobs run as `SCHED_IDLE`.
One Maven fetches what the jobs share before they start, and the output ends with the failures' names. What each of these changes gains was not measured.

## Planted bugs

A plant named one seed, which someone had to replace after each change to the engine, and one file, which a refactoring could move. Now the search tries the last eight seeds that
found the plant, writes down the one that does, and looks for the patched lines in the whole module.

| Since the seeds were saved | Cost of the search |
|---|---|
| The engine is unchanged | Each of the 26 plants that we waited for was found by its first seed |
| Founding, copies, losses and the simulator's clients all changed | 57 of 61 were found within 7,600 CPU s. One more took 650 seeds. Three were not found in 15,000 CPU s, when we gave up |
| Some dozens of fixes, after the mends below | All were found, in about 900 CPU s |

**Wrong guess.** We took the last four for masked by the new defences. Two were in fact being caught, but by new rules that the search did not count.
The other two, `wiped-node-votes` and `denial-during-repeat-check`, had always needed thousands of seeds. They now have stories, which don't go stale. The price is that nothing shows
any more that random seeds would find those two.

After five holders, columns and the new owner, 42 plants were found again within 23 tries each. Four got stories, at the same price: `clocks-delete-history`, `hung-leader-stays` and `stamp-cut-by-another-clock`,
whose earlier seeds lay between 535 and 2,092 and no longer found them within minutes, and `warm-up-totals-called-final`, which [a second guard hid](bugs/wrong-final-while-warming-up.md).

So the 12 minutes hold for ordinary changes. After a redesign, run `.ci/slow plants` once by itself, and commit the seeds.
