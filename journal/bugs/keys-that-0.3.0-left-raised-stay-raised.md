# Keys that 0.3.0 left raised stay raised (open)

**Found by** a review of [view versions](../view-versions.md).

**How it shows.** 0.3.0 replaced or dropped a view while a key had a grade. No later release gives that key its `none`.

**Cause.** Those statements cleared no keys, and stored history keeps the alerts that it gave.

**What was tried.** The name's next `DROP` gave closing alerts for the old version's last window, which owners computed again. That is in the history, and was undone. On three simulated nodes, 300 s after the old statement and after a restart:

| `keep` | Outcome |
|---|---|
| `1h` | The key got its `none`, and the test below passed |
| `20s` | It got none, and the stream of a reader in the present ended with `removed`. Today that reader gets the drop's closing alerts |

Skipping a removed window would not do: two readers of one id would get different alerts, by when they ask. And it helps no view that stays.

A second attempt handed the keys over, or cleared them, where the old version ended, as today's statements do. It is in the history too, and was undone:

| Reader | Outcome |
|---|---|
| From the start, in the simulator | It got the `none`, without any further statement |
| From a position 7 s after the old statement, as one that 0.3.0 had told of the key | It got nothing |
| From an id that 0.3.0 gave, on that release's folders | It got other alerts than 0.3.0 had given, so `RecordedViewsTest` failed |

**Once `keep` has passed the old version, no fix is possible.** Take two clusters in which 0.3.0 left one key raised, `a` in one and `b` in the other. Alerts are computed from events, and never stored.
When `keep` has removed that payment and its window's totals, neither cluster has the key's name, and the two differ in nothing that names it. Yet one must send `none` for `a`, and the other for `b`.

**While the events are kept, a fix may be possible, and is not built.** Only the second of these ways is left, and it has not been tried.

| Clear the keys | Against |
|---|---|
| Where the old version ended | The readers that were told of the key have passed that place, so they never get the alert. An id that they hold would give another rest than it did |
| By a statement of its own, at the upgrade | It needs a new kind of saved change, which records what was kept. A key that a later version has raised since must be left alone, and the old key may have other columns and other owners. Every stream of the name would wait while old windows are computed again. A name that 0.3.0 dropped has no stream |

Only a reader knows what it was told. [It can forget those keys](../../docs/reference/older-releases.md#views) when `version` rises, or take the list of raised keys anew.

**Test.** `ViewVersionsTest.aKeyThatAnOldStatementLeftRaisedIsCleared`, which is expected to fail.
