# One record from a fast clock made the Kafka sink refuse its backlog

**How it showed.** One record in 50 of a backlog had a stamp an hour ahead. 2,450 of the 2,940 good ones became dead letters with `frontier-passed`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A partition's progress was the time of its last record, even a refused one.

**Fix.** It is the median time of the poll's records that were saved or [came too late](sink-overlooks-late-records.md). After stale records it is the lower of two polls in a row, so a lone record moves nothing.
[Many fast clocks](sink-fast-clocks-pass-backlog.md) needed more.

**Test.** `HoldProgressTest.recordsFromAFastClockDoNotMoveTheHoldPastABacklog`, and `StreamProgressTest`.

**Cost.** The hold is half a poll further back.
