# Far too many costly views delay totals, and get events refused

**Open, though much reduced.** Nothing is lost or wrong.

**Found by.** [A probe with a hundred views](../live-views.md#far-too-many-views), `bench/probes/neighbours.py views 100000 35`.

**How it shows.** On six real nodes of a busy machine, the slowest window's totals took 821 ms in place of 111, and 33,000 events were refused as `unavailable`.

**One cause, fixed.** Every view keeps up when it is new, and `ViewPacer` did not slow such views. For the first seconds they took their whole share and its advance, beside the compiler's work on their code, however late the loop was.
Now the share of all views shrinks while the loop is [busy](pacer-starves-views.md) and over 50 ms late. The cost is that views which would keep up may then fall behind, until the share is back within 10 s.

Three real nodes on three cores took 20,000 events a second, and got a hundred such views at once. Finals took about 40 ms before that.

| | Runs | Slowest final | Events refused |
|---|---|---|---|
| Before | 5 | 1.3 to 6.5 s | 22,000 to 63,000 |
| Late views may fall to a twentieth of a core, in place of a quarter | 1 | 1.6 s | 19,000 |
| That, and no view counts as keeping up | 1 | 0.12 s | 10,000 |
| **All views get less beyond 50 ms** | 4 | 0.3 to 1.4 s | None in two, and 13,000 in two |
| That, down to an eighth of a core | 1 | 0.6 s | None |

The third row was not kept, since one costly view would then delay every cheap view's alerts.

**What is left.** The first seconds are over before the pacer has acted, and views always get a quarter of a core. Their asks and replies take no turns, on the node's loop or on its links, and were up to half of the loop's samples in a profile. Giving them turns on the loop [gained little](../a-flood-and-its-excess.md#turns-for-asks-and-views-which-lost).
Sending them in bundles was ("Bundle the asks and replies of many views"). In `ManyViewsTest` the node's loop then took 0.17 of a core in place of 0.24, but the slowest totals 2.9 s in place of 3.4, so it was not kept.
The views' workers take 0.3 of a core there, on average. With 30 views totals are as quick as with one.
Their garbage also paused the nodes for up to 370 ms.

**Test.** `ViewPacerTest.viewsThatKeepUpGiveWayOnlyWhileTheLoopIsCrowdedAndVeryLate` shows the cause that is fixed.
`ManyViewsTest` is expected to fail. Six simulated nodes that [pay for their work](../charging-for-work.md) take 120,000 events a second. The slowest totals take 2.9 s with a hundred views, and 0.22 s with one.
It charges for the views' messages and disk calls, and has neither their computing nor the pacer, so its figures are not those of real nodes.
