# Money in an integer field was read a hundred times too small

**How it showed.** With `--scale 2`, `amount` read 12.50 as 1250, while the field `fee` read 2.00 as 2.

**Found by.** A second reading of the code, and then the real command.

**Cause.** Only `amount` had the rule that `.00` is money, and needs a scale.

**Fix.** Fields have the same rule. `--scale` still leaves them alone, since a field may be a count.

**Test.** `EventReaderTest.moneyInAnIntegerFieldIsNotCutToWholeUnits`.
