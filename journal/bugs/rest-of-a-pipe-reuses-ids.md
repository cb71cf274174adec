# The rest of a pipe got the ids of its first rows

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** A pipe with `--id-prefix` ended at a bad row. The manual said to mend it and send the rest again. That said "Saved 2 of 2", and the finals had 4 cents of 1,204.

**Cause.** Each run numbers its rows from 1, and nothing recorded that a prefix was in use. So the rest had the ids of saved rows, and was taken for their repeats. Two files with one prefix did the same.

**Fix.** A run notes its prefix in the cluster (`PrefixClaim`). Another that is no repeat is refused before it sends a row, also if its rows are equal. Any token that may send can do that, and ids are as before.
The notes have a table of their own beside that of files, and last six horizons, so frequent jobs fill neither.

| Other way | Why not |
|---|---|
| Look each row up once it is saved. It was built, and reverted | It refuses only the rows that collide. But 300,000 rows, half of them of one key, took 104 to 107 s in place of 2 to 3 s, and about half were `unknown` after 30 s. A token that may only send can't look up |
| A hash of each row in its id | Programs look up the documented ids. Equal rows in the same place would still collide |
| The run's `sent` in its ids | A repeat may give any time at which the first run had begun, and would then count twice |

**Cost.** Three calls for each run, and one more each half horizon. On one node and three cores, a pipe of one row took 1.8 to 2.0 s where 0.4.0 took 1.1 to 1.2, and one of 300,000 took 3.1 to 3.4 s for 2.2 to 3.3. A job that reuses its prefix within two horizons is refused even if its keys differ. So is a repeat whose first good row has changed.

**What it does not cover.** Rows go out after 3 s without an answer, and stamped rows at once, so that a stall stops no pipe. `send` then reports a clash, or that no node could tell, only afterwards.
An input with `--sent` and the same first row is believed to be a repeat.

**Tests.** `PrefixClaimTest`, `OperationKeysTest.aJobMayUseANewPrefixEverySecondAndTheNewestUseStays`, and in `CommandsTest`: `twoPipesWithOnePrefixBothCountOrOneIsRefused`, `anEqualRowOfAnotherPipeIsRefusedUnlessThatIsARepeat` and `aFileKeepsItsPrefixFromOtherFilesAndPipes`.

## A second reading

The prefix was kept through a gateway, and with a node dead, paused or an hour off. A repeat with `--sent`, the same file and `--again` passed.
Three things did not hold, and were fixed: [a node that is cut off](prefix-is-unchecked-beside-a-cut-node.md), [a suspended pipe](suspended-pipe-loses-its-prefix.md), and [a run that saved nothing](run-that-saved-nothing-keeps-its-prefix.md).
A pipe whose bad first row was mended can no longer be repeated whole. It is refused clearly, and that row can go with another prefix.

The notes have since given way to [leases](../leases-on-prefixes.md), without which no row goes out.
