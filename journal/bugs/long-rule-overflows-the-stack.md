# A legal rule of many conditions overflowed a worker's stack

**Found by.** An independent tester of views, on 0.4.0.

**How it showed.** A view with `OVER` and 968 conditions in its outer `WHERE` halted its owners with a `StackOverflowError`, and again after restarts. It depended on how far the JVM had compiled the code.

**Cause.** A rule has a level for each `AND`. `AlertScreen.onlyThresholds` walked it through a stream, with ten frames for each level. The generated `equals` of `Junction` took several too.

**Fix.** Both are loops now, as for expressions. Flattening chains in the planner would not have helped the views that are saved already, and would have given the same text another plan.
A stack overflow in a view's job now [stops only that view](../what-halts-a-node.md).

**Cost.** None.

**Tests.** `AlertScreenTest.aRuleOfAThousandLevelsIsScreenedAndComparedOnASmallStack`. `LargeStatementsTest` computes views at the limits on half of a worker's stack.
