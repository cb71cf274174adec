# A view was called "in force" before it began

**Found by** an independent tester of views. With `window=20s`, a payment of 900,000 that was saved a second after the answer never alerted.

**Cause.** A view begins at the next window's edge. `SchemaLease` waited for that and for all nodes in one loop, and the loop's limit of 3 s, which is meant for nodes that are down, ended both waits with a yes.

**Fix.** They are two waits, and the one for the beginning has no limit. `sql` asks again under the same key until it is over.

**Test.** `ViewEdgesTest.aViewIsInForceOnlyOnceItHasBegunHoweverLongWindowsAre`.

**Cost.** The answer takes up to a second more. At first it took [up to one `window`](sql-gives-up-with-a-long-window.md).
