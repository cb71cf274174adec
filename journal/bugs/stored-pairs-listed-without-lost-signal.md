# After an accepted loss, a stored window's pairs were listed without their lost signal

**How it showed.** Five nodes, `window=20s`, `within=5s`. An authorization near the end of a window pairs with two signals. The second lies in the next window, and only two holders of its lane have it.
The owners give and store the final. All nodes are killed while the next window is open, and the two lose their disks. After `--accept-loss` the final still counted two pairs, but the final list had one.
The window ends before the times that the command names, so this broke Agreement.

**Found by.** Reading, and then a test on whole simulated nodes.

**Cause.** Counts of pairs are stored, but a list or a look-up joins the events again. The signal was only in the owners' memory, and its window was computed again without it.
[The earlier fix](final-pairs-change-before-named-times.md) covers only windows that are computed after the loss. An owner that copies the window from another, and computes the next itself, is in the same state.

**Fix.** If a stamp can reach a lost signal, the owner counts the key's pairs from the events, and compares that with the stored final (`LostSignals`). Signals can only have gone, so equal counts mean equal pairs.
If they differ, a list gives 503. A look-up gives 410 `lost` if it has `sent`, so that the Kafka sink does not wait for ever, and else 503. The command already names those times for lists and look-ups.

**Test.** `GoneDisksTest.aStoredWindowsPairsAreNotListedWithoutTheirLostSignal`, which also requires the list and the look-up of another key in that partition.

**Not covered.** A window in the named times, for which [Agreement has ended](last-finals-change-after-loss.md), may still list fewer pairs than it counts.

**Cost.** One more join of a key, for lists and look-ups within reach of a loss. All of that key's lists in the window are withheld, and the look-ups of those of its authorizations that reach the loss. No format changes.
