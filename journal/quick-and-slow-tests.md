# Quick and slow tests

**Problem.** `mvn verify` must end within 10 minutes on two cores, and had grown to about 15 on a busy machine with 32.
Half of that was the search for planted bugs. Each change to the engine changes what every seed does, so the seed
that a plant names is soon stale. The search then ran one seed after another, and it gave up after 1,000. A bug
that one seed in 700 finds escapes such a search about one time in four, with nothing wrong in the engine.

All times below were taken while other work loaded the same machine, and each is from one run.

| option | outcome |
|---|---|
| Refresh the named seeds after each change | It was what we did. Most were stale again within half an hour. |
| Let the optimising compiler run | 24 seeds took 99 s of CPU time with it and 55 s without, so it stays off. |
| Make the checker cheaper | Done. Proving that each committed entry is synced took 70% of the samples in a profile of 24 seeds, because it searched the whole disk of the holder that had not synced yet. It now looks at the ends of the newest logs of all holders first, and accepts exactly the same disks. |
| Move long tests to a slow group that `.ci/run` runs | Done, for the rare plants, the plants' stories, the 200 seeds, the larger simulated clusters, the outside check, the deployment guide and the Kafka connectors. The quick group keeps 40 seeds ([now ten](tests-and-luck.md#the-quick-tests-run-ten-seeds)) and four plants, and checks that every patch applies. |
| Search further, on all cores | Done. The limit is 10,000 seeds, which that same bug escapes less than once in a million times. A search that succeeds costs no more than before. |

**Wrong guesses.** We took the plants for the whole cost, but an ordinary seed had become expensive too. Our first short cut in
the checker looked only at the newest log, which is the empty one that is made ahead of need, so it saved little.

**Two plants escaped their stories.** In both, something else in the story repaired the damage first: a scan of the lanes
that was already open, and a new process that reminded its restarted peers of itself. Each now has a further story that
rules this out. The first plant's original story also failed without any plant, which showed [a real deadlock](bugs.md).

After the fixes since b356b388, the search for every plant, and nine long simulated stories, moved to the slow group unchanged.
Ten more followed, also unchanged, when the quick group again took nearly 11 minutes on two busy cores.
Sixteen classes followed whole, and unchanged, when it took nearly 15 minutes there. Each had taken between 13 and 62 s.

At 10 minutes 24 s, eight more classes and five cases followed, and the quick group kept four seeds. That saved about 1 minute 50 s. Maven's own JVM then lost its optimising compiler, with which three modules had taken 27 s to compile,
against 15 without. `mvn -B verify` then took 7 minutes 10 s on two cores of a busy machine, with all dependencies fetched.

## Compiling had become the cost

By b66c6204 the build took 11 minutes 51 s on two cores of a crowded machine, from a fresh clone, with only a JDK and Maven on the path and all dependencies fetched.
Tests took 405 s of that, and compiling 266 s, on one core. In a profile of the engine's compilation, javac itself had 16% of the samples, NullAway 14%, and the rest of Error Prone two thirds. None of its checks had more than 2%.

Each figure is from one run. The machine's load changed between them: the same compiling took 194 s in the first whole run, and 235 s in the second.

| option | outcome |
|---|---|
| The parallel collector for Maven, with or without the optimising compiler | No. Compiling up to `server` took 185 s and 175 s, against 195 s. That is within the noise |
| `-T 2` | Not tried. The longest chain of modules has 569 of the 710 s, and tests of two modules would share their ports |
| Eight classes and eight cases to the slow group, and Error Prone on tests only in CI | Not enough: 11 minutes 5 s, with 716 CPU seconds against 881 |
| Also three more classes and four cases, and only NullAway of Error Prone's checks | Chosen: 6 minutes 24 s, with 485 CPU seconds. A second run took 7 minutes 39 s, with 479 |

The price is that a warning of Error Prone may first show in `.ci/run`. NullAway stays in every build, since it gave [most of the warnings](static-analysis.md).
