# Suspects: views

Runs on real processes had four cores of a busy machine. Each is one run.

| What was suspected | Verdict | Evidence |
|---|---|---|
| Views stand still after faults. | fixed | [views-never-catch-up](../bugs/views-never-catch-up.md) |
| With `memory_mb=1`, views that kept up fall ever further behind after one stall. | fixed | [views-never-catch-up-with-little-memory](../bugs/views-never-catch-up-with-little-memory.md) |
| Views never catch up after a restart of all owners. | held, without readers | Three nodes, three views, a minute at 8,000 events a second: caught up 14 s after `whole`. Long windows and a slow cold store were not tried. `ready` still does not wait for views |
| The pacer starves late views. | shown, and [fixed](../bugs/pacer-starves-views.md) | One node, 20 views, 10,000 events a second, stopped for 25 ms in about every 100: the lag fell only from 50 to 28 s in a minute, with most cores idle. Without the stops it was gone in 15 s. Six views on three nodes caught up in 21 s despite them. One fix was tried and failed: counting lateness only if the loop had also run, waited for a core or been stopped for garbage for 10 ms left a lag of 32 s after that minute |
| Many costly views delay totals, and get events refused. | [open](../bugs/costly-views-delay-totals.md) | One cause is fixed |
| A hot key stalls a view. | fixed | [hot-key-stalls-a-view](../bugs/hot-key-stalls-a-view.md) |
| Reads of old alerts stop the live view. | fixed | [old-alerts-stop-the-live-view](../bugs/old-alerts-stop-the-live-view.md) |
| A new aggregate in `HAVING` drops the state on all owners. | true, by reading | They compute it again, as after a restart of all, so alerts come late. It was not timed |
| Owners differ in incomplete windows, so half a straddler enters a view. | [fixed](../bugs/half-a-straddler-halts-a-view.md) | In 60 seeds with disasters, all with views, a patched build counted the events and straddlers of incomplete stretches that were made again, by any owner: 62,072 comparisons, and no difference. A test that feeds a view such a difference showed both an exception and wrong bounds |
| `IF NOT EXISTS` minds case. | fixed | [add-if-not-exists-minds-case](../bugs/add-if-not-exists-minds-case.md) |
