# Who grades the events around a replacement?

This is how release 0.3.0 did it, and how its history still reads. [Versions](view-versions.md) have replaced it.

A view that is replaced in more than `HAVING` was dropped at the frontier, and its successor began at the clock. With `grace=10s`, [7 of 16 alerts were lost](bugs/replaced-view-never-grades-its-last-windows.md) in between. The options were weighed by reading, and only the last was built.

| Option | For | Against |
|---|---|---|
| Begin the new view at the frontier | A small change | The old view's open step and its alerts on their way are still lost |
| Begin it where the old one's last graded window ended | No gap, at any step | `since` is derived from the saved statement, so old and new builds would disagree on it, and on finals. It needs a new format. Events from before the statement would count, for up to a day |
| Let the old view go on to where the new one begins | No format changes, and no `since` | Owners must know views that the schema no longer lists |

The third was chosen. Three details came out of wrong first guesses.

**For how long is the old view kept?** A fixed time after its end looked enough. But a stall, or a restart of all nodes, can outlast any such time before the last window is computed. So `Schema.replaced` keeps it until the name is dropped, and `ViewPlans` computes it while it has readers. A later reader starts it again, as for any old window.

**Which is its last window?** The first version always took the one in which the successor begins. `check/` has a story in which a step of a day gives way to one of a second, and a reader would then have waited until midnight for the new alerts.
So that window is given only if it ends no later than the first of every later view. At first only the next one counted, and [a view that was replaced twice fell silent](bugs/twice-replaced-view-silences-its-stream.md). Otherwise the old view's open step [stayed ungraded](bugs/shorter-step-leaves-open-step-ungraded.md), until it was cut short instead.

**Positions name their view.** The last old window and the first new one may have the same end. The first version kept the form of ids, and mapped the places in that window to times around `since`.
Only one of the three makers of positions did so, and it repeated alerts. That gave three bugs, [two of them skips](bugs/end-of-span-skips-new-views-first-alerts.md).
Undoing the replacement's fix would have brought back lost alerts at every replacement. So a position now ends with its view's id, and the mapping is gone. Stored positions without one still go by their time.

## A last window that is cut short

These were weighed by reading, and only the last was built.

| Option | Against |
|---|---|
| Begin the new view where the old one's last whole window ended | It counts up to a day of events from before its statement, and adds alerts to spans that streams have called over. The old rule still grades nothing |
| Give the whole window when it ends, among the new view's alerts | A position in each view. The old rule's late `none` would clear a key that the new rule holds `certain` |
| Stop counting at the replacement, and give the window at once under its usual end | Its values would not be those of its span, and `window_end` would go back by up to a day within one stream |
| Cut every last window at the replacement | With equal steps it gives up a whole window, and an end that is a multiple of the step, for nothing |
| Cut it only if a new view's alerts would wait for it | One `window_end` is no multiple of the step |

The cut is at an edge of `window`, even if `since` is not. Otherwise a stream with `to` could not end before the frontier had passed `to` itself, which with `window=1h` is an hour later.
Answers and `onCompleteBefore` still name the next multiple of the step, since programs count steps from it, as `bench` does.

## One order for all views of a name

No view has a window that ends before one of an earlier view. So a name's alerts have one order, by end, view and key, and a position is a place in it.
In a later view a reader goes on 1 µs before its position, which takes in a window that both views share. That needs no schema, and is the same for a start and for a place that was reached by reading.
Only a position with a key and no view, as 0.2.0 stored them, still goes by who had the name at that time.
