# A view that could not be read back kept every node from starting

**Found by.** An independent tester of views, on 0.4.0.

**How it showed.** The outer `WHERE` of a view of events had `EXISTS (... s.trusted <> b.seen)`, and `seen` came of another `EXISTS`. The statement was accepted. Then all views gave 404, `DROP VIEW` gave 500, and every node exited at each start.

**Cause.** Three things met. The binder let a name bring one subquery into another, which the plan's writer saves and its reader refuses. The compiler never read back what it proposed. And one plan that could not be decoded threw out of `ViewPlans.followSchema`, which a node's constructor calls.

**Fix.**

- The binder refuses that comparison, as it always refused a subquery that is written inside another.
- `PlanCheck` encodes and decodes every new view, so the next such gap between writer and reader is a refusal with a line and a column.
- `ReadPlan` turns a saved plan that can't be decoded into a view without events, and says why. Nodes start, `status` says `view-failed`, and statements run. Once it is replaced or dropped, its windows are `incomplete`, so that a stream of its name gets past them.
- A bug in a view's job or in a read no longer halts a node. See [what may halt a node](../what-halts-a-node.md).

**Cost.** Each new view is encoded and decoded once more. The survey has a new symptom, so the peers' version rose. A view that replaces one that can't be decoded starts its counts again, even if only its rule differs.

**Tests.** `SqlChangeTest.aSubqueryCannotCompareASignalWithAValueThatComesOfAnother`, `ViewFailuresTest` and `LargeStatementsTest`.
