# Thirteen months of age

**Problem.** Card schemes want 13 months of history, and no cluster had been older than some hours. Nothing on the way of an event, a read, a start or a repair may grow with the history.

## Making an old cluster

A simulation of 13 months would take days, and `import` is not bound to cut history as a running cluster does. So `AgedCluster` founds three real processes, and writes the past with the nodes' own writers:
in each period one event, and for each series a file and an upload. `AgeTest` with `-Dage.rounds=5 -Dage.period=30m -Dage.idle=5s` then times it in turn with a cluster of two days.
That is 19,000 pieces for each series and 7 million entries for each lane. A real cluster has ten times as many pieces, and so one more level of pages.

| With a cold store: median (least to most) | Two days | 396 days | Ratio | Ratio in an earlier run |
|---|---|---|---|---|
| An event until its pairs are final, ms | 115 (98 to 216) | 115 (99 to 399) | 1.00 | 0.97 |
| A window's end until its final, ms | 39 (34 to 61) | 43 (36 to 63) | 1.10 | 1.11 |
| A read of an old window, ms | 4.8 (2.1 to 122) | 5.5 (2.4 to 181) | 1.15 | 0.89 |
| A restart until `whole`, s | 3.9 (3.1 to 4.8) | 4.9 (3.0 to 6.8) | 1.26 | 1.22 |
| An empty disk until `whole`, s | 3.0 (3.0 to 4.0) | 4.0 (3.0 to 10.2) | 1.34 | 0.73 |
| Open files | 108 | 108 | 1.00 | 1.00 |
| Live heap, MB | 18.5 | 20.3 | 1.10 | 1.69 |

The machine's load was about 70 on 32 cores. The quickest starts were equal, but their medians missed the aim of 1.2.

A later run of three rounds, on a machine about as busy, noted what each starting node waited for. It showed no step that only the old cluster has, and that cluster was whole as soon as it was ready.

| Median (least to most) | Two days | 396 days | Ratio |
|---|---|---|---|
| A restart until `whole`, s | 2.94 (2.93 to 3.02) | 2.96 (2.89 to 3.11) | 1.01 |
| An empty disk until `whole`, s | 2.92 (2.79 to 3.76) | 3.47 (2.97 to 3.79) | 1.19 |

A restarted process answered after 1.5 to 2.2 s, but was ready at about 2.9 s either way. The rig kills a node just after a final, so it probably waits for a window's end, and a start that is a little slower costs a whole second.
That would explain the earlier 3.9 and 4.9. Nothing was changed for this run, and three rounds are few.

**Without a store, `whole` grows with age.** With a file an hour, a restart took 12 and 18 s against 3 and 9, since it first lists every file, and an empty disk must copy all. `ready`, reads, finals, files and heap did not grow.
We kept the listing: `whole` promises that the next disk may be lost.

## What it found

- [`keep` was up to a week late](bugs/keep-late-by-a-week.md).
- [Owners compared all cold history again and again](bugs/digests-read-the-cold-store.md).
- A wrong guess: one look-up took 30 s, and stacks showed those digests. In fact the rig had not written `members/layout`, which a node saves every 30 s. So the nodes searched all lanes from their start for changes to the members.
  A real cluster does that only if every node loses that file. The earlier run's heap had this fault and the digests, and we did not tell their shares apart.
