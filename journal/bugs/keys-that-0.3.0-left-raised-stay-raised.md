# Keys that 0.3.0 left raised stay raised (open)

**Found by** a review of [view versions](../view-versions.md).

**How it shows.** 0.3.0 replaced or dropped a view while a key had a grade. No later release gives that key its `none`.

**Cause.** Those statements cleared no keys, and stored history keeps the alerts that it gave.

**Options.** These were weighed by reading, and none was built.

| Clear the keys | Against |
|---|---|
| Where the old version ended | Readers that have passed that place never get the alerts, and an id that they hold would give another rest than it did |
| At the upgrade, or at the name's next statement | The old last window must be computed again, and `keep` may have removed its events. A key that a later version has raised since must be left alone, so every alert since is needed too. A name that 0.3.0 dropped has no stream |

Only a reader knows what it was told. [It can forget those keys](../../docs/reference/older-releases.md#views) when `version` rises, or take the list of raised keys anew.

**Test.** `ViewVersionsTest.aKeyThatAnOldStatementLeftRaisedIsCleared`, which is expected to fail.
