# A read of a view's window that had only just begun halted a node

**Found by** seed 910268 of `simulate --cold --disasters`. It takes no fault: only `COUNT(DISTINCT)`, a step that is shorter than a stamp, and a read of a window that ends almost its whole size from now.

**Cause.** The lower bound counts the stamps that begin in the stored steps, less those that go on beyond the last. In a whole window each of those began within it.
But a stamp can reach over all of the first few steps, and was then subtracted without having been added. Sums only got too wide a bound.

**Fix.** Roles don't say where a stamp began. So while the stored steps are no longer than `max_uncertainty`, only a stamp within a single step counts as wholly inside. Finals are as before.

**Test.** `FutureViewWindowsTest`.
