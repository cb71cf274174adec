# Who grades the events around a replacement?

A view that is replaced in more than `HAVING` was dropped at the frontier, and its successor began at the clock. With `grace=10s`, [7 of 16 alerts were lost](bugs/replaced-view-never-grades-its-last-windows.md) in between. The options were weighed by reading, and only the last was built.

| Option | For | Against |
|---|---|---|
| Begin the new view at the frontier | A small change | The old view's open step and its alerts on their way are still lost |
| Begin it where the old one's last graded window ended | No gap, at any step | `since` is derived from the saved statement, so old and new builds would disagree on it, and on finals. It needs a new format. Events from before the statement would count, for up to a day |
| Let the old view go on to where the new one begins | No format changes, and no `since` | Owners must know views that the schema no longer lists |

The third was chosen. Three details came out of wrong first guesses.

**For how long is the old view kept?** A fixed time after its end looked enough. But a stall, or a restart of all nodes, can outlast any such time before the last window is computed. So `Schema.replaced` keeps it until the name is dropped, and `ViewPlans` computes it while it has readers. A later reader starts it again, as for any old window.

**Which is its last window?** The first version always took the one in which the successor begins. `check/` has a story in which a step of a day gives way to one of a second, and a reader would then have waited until midnight for the new alerts.
So that window is given only if it ends no later than the first of every later view. At first only the next one counted, and [a view that was replaced twice fell silent](bugs/twice-replaced-view-silences-its-stream.md). Otherwise the old view's open step stays ungraded, as the manual says. With equal steps there is no gap.

**Positions name their view.** The last old window and the first new one may have the same end. The first version kept the form of ids, and mapped the places in that window to times around `since`.
Only one of the three makers of positions did so, and it repeated alerts. That gave three bugs, [two of them skips](bugs/end-of-span-skips-new-views-first-alerts.md).
Undoing the replacement's fix would have brought back lost alerts at every replacement. So a position now ends with its view's id, and the mapping is gone. Stored positions without one still go by their time.
