# Far too many costly views delay totals, and get events refused

**Open, with no test that is expected to fail.** Nothing is lost or wrong.

**Found by.** [A probe with a hundred views](../live-views.md#far-too-many-views), `bench/probes/neighbours.py views 100000 35`.

**How it shows.** On six real nodes of a busy machine, the slowest window's totals took 821 ms in place of 111, and 33,000 events were refused as `unavailable`.

**Cause.** Not traced. In earlier runs the views' garbage paused the JVMs. The nodes' loops also took 1.9 cores in place of 0.7.

**Test.** Only that probe. An attempt to show it in simulated time failed. Six nodes that [pay for their work](../charging-for-work.md) got a hundred views at once, each with a distinct count over ten minutes or more.
At 100,000 events a second the slowest totals took 255 ms in place of 183, and at 400,000 they took 271 in place of 187. Only one window in each run was delayed by over 25 ms, and nothing was refused.
The simulation charges for the views' messages and disk calls, but not for their computing or garbage, and it lacks the server's `ViewPacer`. A test needs those first.
