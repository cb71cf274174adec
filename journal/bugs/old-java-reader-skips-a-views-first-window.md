# With long windows, a Java reader of 0.2.0 skipped a new view's first alerts

**How it showed.** With `window=5s`, HTTP gave two alerts of a new view, and the client of 0.2.0 only the second, with no error.

**Found by.** An independent tester of views, on real processes, who attacked [the fix that begins views within a second](sql-gives-up-with-a-long-window.md).

**Cause.** That client works out where a view begins by the old rule, at the next window's edge.

**Fix.** Where `window` is over 1 s, nodes refuse its reads of views, and tell it to upgrade.

**Cost.** Such programs stop until they are rebuilt, even for older views. A Kafka source that is upgraded after the cluster [repeats no alert](../suspects/holds.md).

**Test.** `OldViewReadersTest`.
