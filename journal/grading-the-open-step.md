# Who grades a replaced view's open step?

0.3.0 [cut that window short](replacing-a-view.md). 0.4.0 [kept every window whole](view-versions.md), and so [left up to a day of payments ungraded](bugs/shorter-step-leaves-payments-ungraded.md).
Seven more faults had one root: reads, lists, the audit and the page each worked out for themselves where versions meet. The options were weighed by reading, only the last was built, and nothing was timed.

| Option | Against |
|---|---|
| Start the new version's `since` at the old one's last window end | It grades only what fits the new size, `WHERE` and key, and nothing if the new view is of events. So the cut is needed as well. The new rule would judge payments from before it existed |
| Always switch at the statement, and cut every last window | The simplest, since `since` and `from` become one time. But a daily limit that is edited at noon no longer sees the whole day in either version, and 0.4.0 promised that window |
| **Cut only if the new version would have to wait** | One `window_end` is no edge of its step |

Owners, the audit and the simulation could all cut a window already, for the history of 0.3.0. That release left keys raised, so the new part is that a cut window hands its keys over, takes them over, and can be read and listed.

## One place that knows

`ViewWindows` says which ends a saved view has, and which view has an end. Reads of keys, lists, owners, positions, heirs and the audit use it. The page no longer knows: it asks the stream by time.
Fresh reads are the one exception, on purpose. They always come from the newest version, which is built beside the old one from its `since`.

## Wrong first guesses

- **Giving a version its cut window afterwards.** A `HAVING` with a new aggregate ends the old view at its last whole window. If a second statement came in the same second, it seemed simplest to cut that old view after all. But readers may have left it by then, so a last end may only ever move back. The second statement begins a second later instead.
- **Letting a view of events run one window longer,** for the stamps that cross the switch. Then its rule would go on firing after `sql` had answered. The next view's `since` moved back by half of `max_uncertainty` instead. With `TUMBLE` and an edge at the switch, such a payment was only in the bounds. So that was undone, and [the old view's last window judges them](bugs/stamp-across-a-switch-is-only-possible.md).

## Left as it was

A `DROP` grades no open step, since its rule is no longer wanted, and a key that it raised would be cleared 1 µs later.

`ViewShapePairsTest` replaces eight shapes by each other in twelve runs: at each place in the steps, with `grace`, with a longer `window`, and with a third statement close behind.
