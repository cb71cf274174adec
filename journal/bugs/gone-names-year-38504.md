# `--gone` named a time in the year 38504

**How it showed.** For a removed node's lane that had lost its majority, it said that events "from +38504-08-17T21:30:06.846976Z on" may be lost.

**Found by.** A tester, by reading.

**Cause.** The survivor's frontier was the one that closes a lane, which stands for never.

**Fix.** The command says that only entries after the lane's end are at stake, and that they had no events. The JSON is unchanged, and `openapi.yaml` says what that value means.

**Test.** `EventsAtRiskTest.aClosedLaneIsGivenNoTime`.

**Cost.** Nothing.
