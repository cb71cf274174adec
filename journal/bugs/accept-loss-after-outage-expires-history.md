# After an outage longer than `keep`, an accepted loss made all earlier windows 410

**How it showed.** Three nodes with `keep=120s within=3s` were killed, two disks were emptied, and the cluster was down for 125 s. After `--accept-loss`, every node gave
410 `removed` for stored windows that lay before all the named times, after at most 63 s of running time, and said `whole`. That broke P16 and P80.

**Found by.** A tester who attacked the core, and read the code first.

**Cause.** When a recomputation finds that the lanes lack events, `GapFiller` calls all windows up to there removed, as far as `keep` has passed them [by the clock alone](../unreadable-data.md#who-may-call-a-window-removed).
That is sound if another node's `keep` removed those events, since that took running time. But a recomputation says the same of events whose loss was accepted:
for withheld windows, for windows whose pairs may be lost, and for entries lost from the middle of a lane. If any earlier window was still lacking, all earlier ones were hidden, stored or not. No file was deleted.

**Fix.** `GapFiller` gives up nothing if the last window that the recomputation lacks events for depends on an accepted loss (`Archives.lost`). The earlier gaps are then copied or computed, as they are without `keep`.
To require the node's own running time as well was not chosen: nodes count it only to within 3%, so each new node could wait that part of `keep` to become `whole`.

**Test.** `ExpiryAfterLossTest` has one test for each of the three kinds of loss. All got `Removed` without the fix.

**Cost.** If `keep`'s edge lies in the times of an accepted loss, a gap there that nobody can fill may stay until the node's own running time passes it. No format changes.
The clock still decides where a `keep` did remove the events, even if that `keep` was shorter than the present one. That was seen only by reading.
