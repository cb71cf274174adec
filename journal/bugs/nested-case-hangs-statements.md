# Nested `CASE x WHEN` hung a node's compiler

**Found by.** An independent tester of views, on 0.4.0.

**How it showed.** A statement of 1,700 characters was never answered, and neither was any later one at that node.

**Cause.** The parser puts `x` into each branch, so 14 levels of eight branches have 8^14 paths. The binder would have refused that early, but `FrameScope` first looked along every path for an `OVER`.

**Fix.** `NodeSearch` visits each node once, and the binder's refusal is reached. The same kind of growth was in three more places:

| Where | What grew | Now |
|---|---|---|
| `FormulaPlanner.plan` | Each level worked out the linear form of all below it, and hashed whole operands at each operator | Forms are remembered, and an `Addend` keeps its hash |
| `ViewCodec.encode` | A plan spells out a shared part wherever it is used, and its size was checked only afterwards | `PlanCheck` stops counting at the limit of 256 KiB, before anything is encoded |
| A script of hundreds of views | It went on after its caller had gone | It ends at the next view |

A deadline was not added: it would refuse a statement on a busy node that an idle one takes.

**Measured.** Of 1,500 drawn statements at and beyond the limits, the slowest compiled in 208 ms on busy cores. 1,084 were accepted, computed and dropped, and the others refused.

**Cost.** A view of over 256 KiB is refused even if a later statement of its script drops it.

**Tests.** `SqlChangeTest.nestedCasesOfOneValueAreRefusedWithoutWalkingEveryPath` and `aScriptEndsAtTheNextViewOnceItsCallerHasGone`, and `LargeStatementsTest`.
