# After an accepted loss, the Kafka sink stopped for good

**How it showed.** All three nodes were down for 75 s, two lost their disks, and the loss was accepted. Producers had gone on writing to Kafka. The sink's offset never moved again, and no record counted or became a dead letter.

**Found by.** A tester who attacked the fix of [stream-stuck-at-lost-windows](stream-stuck-at-lost-windows.md), on real processes.

**Cause.** The backlog is refused as `past-horizon`, so each record is looked up. Its `sent` lies in the [lost windows](lost-lane-read-as-final-zeros.md), so the look-up gave `Missing` for good, which `LateRecords` took for a passing fault.

**Fix.** An owner answers such a look-up with `Answer.Lost`, as it does a subscription. It does so only if nothing else can still turn up: before the search, its frontier was over a horizon past `sent`,
and it lacked no window within a horizon of `sent` that it may yet get (`Owner.endsAtLoss`). The sink then writes a dead letter that says that the record may have counted.

**Test.** `LostWindowsTest`, on a real cluster, which also runs the source into the lost windows. `GoneDisksTest.lookUpsFindEventsBesideLostWindowsAndDenyNone` and `LateRecordsTest.aRecordWhoseWindowsAreLostDoesNotKeepItsOffsetForEver`.
With a real worker, the sink caught up within 21 s of the cluster being whole, and within 31 s with a hold.

**Cost.** Such a look-up gives 410 `lost` over HTTP in place of 503, and answer 16 in the binary protocol. An authorization that counts, but whose pairs may reach into a lost window, gets that answer too,
so it becomes such a dead letter if it is delivered again too late. Until the frontier is a horizon past its `sent`, a record counts among the 20,000 that stop the task, which a hold can prolong by a horizon.
