# One key on all of a machine's cores

A busy partition forks within one task of its loop, and keeps one state.

## A second reading

It looked for state that two parts of a fork share, for repeats within one round, and for signals that a stretch's digest would miss. It found no fault.

Then six real nodes ran with the two limits lowered to 2 KB and 500 events, so that nearly every delivery and window used five threads. `bench` checked every answer, and none was wrong:

| Events | Load |
|---|---|
| 3.7 million | 20 keys, `match_device`, and 30% resends within 5 ms |
| 3.7 million | Own stamps, long keys, resends up to 6 s later, and `memory_mb = 24` |
| 2.6 million | A kill, a pause and a wiped disk |

Not tried: a folder of 0.3.0, since no format changes, and a processor that orders writes more weakly than x86.
