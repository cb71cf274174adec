# The Kafka source of alerts skipped alerts that `keep` had removed

**How it showed.** A worker was down until `keep` had passed its sources' places. Two went on as RUNNING with 39 alerts missing: one whose view had been replaced meanwhile, and one that had died in its first minute.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A source without an offset took itself for new, and so skipped what was removed. Offsets went by the view's id, so a replaced view had none.
And the first offset was not stored at once, a mistake that had been [mended only for finals](source-hides-gap-after-early-crash.md).

**Fix.** The offset goes by the view's name, and its value says which view it is for (`AlertOffsets`). An offset of release 0.2.0 is read where there is no newer one. The first offset is stored before the first record is given.

**Tests.** In `AlertsStartTest`: `alertsNoticeAGapAfterACrashBeforeTheFirstFlush` and `alertsGoOnFromAnOffsetThatWasKeptUnderTheViewsIdentity`.

**Cost.** A new form of offset. A connector that goes back to 0.2.0 repeats alerts from where it was upgraded.
