# How does `bench` time and check alerts?

A time for alerts means nothing unless they are right. Totals are checked [in full](checking-every-answer.md), because each window stands alone: its events are made again, compared and forgotten.
A view's window holds up to a day. `rules.json` at 500,000 events a second has 195 million authorizations, and five views of them.

## What is timed

A subscriber can't know that an alert is a window's last until every partition has passed that window. So the time runs until then, in each of six regions, and a window without alerts counts too.
Timing only the alerts that came would favour a run whose slowest partition had none.

## What is checked

| Option | Cost | Finds |
|---|---|---|
| Only compare the six subscribers | One copy of each window's alerts | Owners that differ. Nothing that all three get wrong |
| Run `replay`'s classes over all events | A sort of 195 million events for each view, at about a million a second (estimated, not built) | Lost and doubled events. Not a fault in the sliding window, which they share with the owners |
| Own arithmetic, for keys picked by hash | Memory for the sample | A missing alert, but only where alerts are common: a 0.2% sample of the keys holds none of a view's ten alerts |
| Own arithmetic, for keys that alerted | The same | Every wrong alert of those keys. Never a key that stayed silent |
| **The first, third and fourth together** | An eighth of the heap, and at most 2 GB | All of those |

The events come from the check of totals, which makes each again anyway. `ViewSample` keeps those of its keys: a share by hash that would fill half of its memory, and 200 keys that alerted.
Under Zipf's law one such key can have millions of events, so a full sample gives up its busiest keys as a whole. The report says how many keys and alerts were checked.
A large run of a view with a handful of keys may thus check none, and says so.

`KeyAlerts` has no panes and no roles. For each event it lists the six window ends at which its three times can enter or leave, and there applies the contract's definition to this window and the one before.
It shares the SQL parser and the evaluation of `WHERE` with the owners. Those are held against DuckDB elsewhere.

A standing cluster may have the view already, with an earlier run's events in it. Then only windows that lie wholly within this run are worked out.

## First runs

`rules.json --nodes 6 --per-process 6 --rate 30000 --seconds 70`, on four cores that also ran a compiler: 650 alerts, of which 480 were checked, among 27,418 sampled keys. None was wrong.
The whole check took 5.6 s. The median window's pairs took 200 ms, and its alerts 226 ms.

A second run had half that rate, `--wan`, windows cut to 8 and 20 s so that events leave them, and a kill, a pause and a cut of 6 s each. Of 740 alerts, 694 were checked, and none was wrong.
The slowest window's pairs took 1,294 ms, and the slowest alerts 1,424 ms, on a busy machine.
