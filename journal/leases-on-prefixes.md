# Leases on prefixes of ids

## The problem

`--id-prefix` numbers rows from 1, so two runs with one prefix make the same ids, and the later one's rows pass for repeats. No receipt shows that.
The [first fix](bugs/rest-of-a-pipe-reuses-ids.md) had each run note its prefix in the cluster, and needed five mends. Four had one cause: the note was advice, and rows went out whether or not it stood.
Reading it again showed three more ways to lose a row:

- A process that was paused between the check and the send gave its row a `sent` from after the pause.
- Only the first row's stamp was held against the other runs, though a later row may be older.
- A run that had all its receipts freed its prefix after two horizons. But the client resends to other nodes, so a copy may still lie in a paused node's socket, and be saved a horizon later.

## Options

| Option | Outcome |
|---|---|
| Put a random name of the run into each id | It needs no table at all. But programs look up the documented ids, and a repeat with `--sent` would count twice |
| The same, only while the cluster can't answer | No row waits. But a repeat can't know which rows had such ids, and counts them twice |
| A claim that lasts until its run ends it | It needs no clocks. But a service that is killed and started again would be refused for good |
| Make rows wait for the old notes | It leaves the three ways above |
| **A lease on stamps** | Chosen |

## The design

A lease says that a run's copies begin no later than a certain time. The run saves that time, and reads the others' in the same call, so of two runs at least one sees the other. It then sends only rows that begin over two horizons after all the other's leases.
Each row gets its `sent` in the step that checks it. Nodes refuse a copy a horizon after its `sent`, so they enforce the lease's end, and neither a pause nor this machine's clock matters.

There is no case for a suspension, a stall or a kill, and no warning: a row is covered, or it is refused. A lease reaches three quarters of a horizon ahead, and is renewed after one quarter.

## What it costs

One node on three cores, three runs each:

| A pipe of | 0.4.0, with no check | With leases |
|---|---|---|
| 1 row | 0.56 to 0.60 s | 1.02 to 1.04 s |
| 300,000 rows, half of one key | 1.41 to 1.60 s | 1.92 to 1.99 s |

- A stall of over 15 to 22 s makes such rows wait, by default. After 20 s more they are refused as `unavailable`, until it ends.
- After a restore whose table of keys is missing, such rows are refused for six horizons, when all that it may have said of prefixes has expired. As first built, they would have waited like files, for up to 7 days.
- A prefix stays taken for up to 3.75 horizons after its run, in place of 2, or 3.5 after a kill.
- With `grace=200ms`, a pipe's first stamped row was `frontier-passed` in 2 of 2 runs. The guess was that the process's first HTTP call is slow, but a call made in advance changed nothing: each call to the table takes 100 to 230 ms.
  So a pipe with `--time` takes its lease before the first row. With columns `earliest` and `latest`, that row still waits.

On three real nodes with a horizon of 8 s, a pipe of ten rows a second saved 400 of 400 while its node was paused for 16 s and another was then killed. No receipt came more than 0.61 s after the one before.
Of two pipes that sent their first rows at the same moment, one won in two races, and both were refused in two. The finals had exactly the saved rows.

## What is left

An input with the same first row is believed to be a repeat if that row has a time, or if it comes with a `--sent` that is no later than the first run's. Then the user has said so, and the cluster keeps no rows to hold it against.
