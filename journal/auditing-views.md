# Auditing views

**Problem.** The audit holds stored finals to the logs. No node stores anything of a view, so it had nothing to say about alerts, on which a fraud team acts.

The options were weighed by argument, and only the last was built.

| How to compute them again | Against |
|---|---|
| `--records`, and then `replay` | 200 bytes of JSON for each event. `replay` knows neither `since` nor a change of `HAVING`, and can't tell where the logs are whole |
| The owners' `liveview` over the audit's events | It would share every mistake of the screen, the runs and the shuffle |
| Brute force, as in the simulator | It shares nothing, but costs a window's events at each step |
| **The audit's counted events into the last two sorts of `replay`** | It shares the module `views` with the owners. The simulator and `reference/views.py` hold that to brute force |

The audit compares files, and does not subscribe by itself. What the cluster serves today is computed anew from the archives, so only a subscriber's file shows what was really sent. `views alerts --json` makes such a file of the former too.

**Parts.** A slice of time needs a window's size of events before it, which is a day for some views. So without `--from` and `--to`, parts share the keys, and each sorts only its share.
Both ways need other lanes' entries and partitions than the finals of the same part do, so views have a pass of their own.

**What went wrong.** The first version left out the last window of some slices, with only a note. It took the time before which windows *start* for the time up to which events are whole. The test that adds up four parts found it.
