# A thousand subscribers that had fallen behind did not catch up

Readers share an ask only if they stand at one window, and its keys cover theirs. Late readers come one by one, at different windows, so nearly each began a group.
Finals leave the owner's memory after 3 s, so each group then unpacked the same windows from the archive: 40% of the nodes' profile. Answers came too late,
readers asked again at other nodes, and that made more groups.

`bench/probes/ManySubscribers keys:1000:1000`, with 12 nodes on four cores, stopped for 4 s. One run each, on a busy machine:

| | The last subscriber had the median window after | Windows that had not come when the run ended | The nodes' CPU |
|---|---|---|---|
| Before | 11.9 s | 2,878 of 24,000 | 2.9 cores |
| After | 0.29 s, and 0.18 s in the last seven | none | 1.5 cores |

The second run also had the fix of [two frames that passed each other](frames-of-a-follow-pass-each-other.md). The archive was gone from the top of its profile.

Where a mirror has more than three groups within 30 windows, the next now asks for all keys. Its answer serves everybody else, and the group drops the unwanted keys at its next review.
After a window of megabytes it does not widen for a minute, so such a crowd is served as before.

Two options were not built. Gathering for longer helps little, as only some 15 readers a second come to one window of one mirror. Asking for the keys that were wanted lately does not help new readers.

`SharedReadsTest.aCrowdThatIsBehindCostsASlowOwnerFewReadsAndThenGetsOnlyItsOwnKeys` covers it.
