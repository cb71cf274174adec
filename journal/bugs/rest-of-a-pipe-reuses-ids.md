# The rest of a pipe got the ids of its first rows

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** A pipe with `--id-prefix` ended at a bad row. The manual said to mend it and send the rest again. That said "Saved 2 of 2", and the finals had 4 cents of 1,204.

**Cause.** Each run numbers its rows from 1, so the rest had the ids of saved rows, and was taken for their repeats.

**What was done.** The manual's step was wrong. It and `send` now say that the rest needs another prefix.

**Open.** Two pipes with one prefix, within two horizons, still lose rows in silence. Three ways were thought through, and none was built:

| Way | Why not |
|---|---|
| A hash of each row in its id | Ids are documented as the prefix and the row's number, and programs look them up. Equal rows in the same place would still collide |
| The run's `sent` in its ids | A repeat may give any time at which the first run had begun, and would then count twice |
| Note each prefix in the cluster's table of files | Frequent jobs are told to use pipes because that table is small, and they would fill it |

**Tests.** `CommandsTest.theRestOfAPipeWithNumberedRowsIsToldToTakeAnotherPrefix`. `twoPipesWithOnePrefixBothCountOrOneIsRefused` is expected to fail.
