# `HAVING` took a grouping column's name for an aggregate of the same name

**How it showed.** `SUM(amount) AS amount ... GROUP BY key, amount, ... HAVING n >= 5 AND amount < 200` gave no alert for six payments of 100. It compared their sum, where SQL compares the grouping column.

**Found by.** An independent tester of the views, on real processes.

**Cause.** `QueryBinder` looked for a name in `HAVING` only among the aggregates.

**Fix.** Such a name is refused, since `HAVING` takes no grouping column. That covers `window_start`, `window_end`, and a name that `SELECT` gives a grouping column.
An aggregate may still have such a name while `HAVING` does not use it, since those statements were right.

**Test.** `SqlScriptTest.havingDoesNotTakeAGroupingColumnForAnAggregate`.

**Cost.** A saved view goes on as it was compiled, but its text is refused if it is run again.
