# `0.100` was refused as possibly thousands

**Found by** an independent tester who used the product for a first day.

**How it showed.** With `--scale 2`, that amount stopped a file.

**Cause.** Any three decimals counted as ambiguous.

**Fix.** They are so only after a whole part that is not zero.

**Test.** `CellsTest.amountsAreExact`.
