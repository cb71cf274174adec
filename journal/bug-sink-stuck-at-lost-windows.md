# After an accepted loss, the Kafka sink stops for good

**Open.**

**How it showed.** All three nodes were down for 75 s, two lost their disks, and the loss was accepted. Producers had gone on writing to Kafka. The sink's offset never moved again, and no record counted or became a dead letter.

**Found by.** A tester who attacked the fix of [stream-stuck-at-lost-windows](bug-stream-stuck-at-lost-windows.md), on real processes.

**Cause.** The backlog is refused as `past-horizon`, so each record is looked up. Its `sent` lies in the [lost windows](bug-lost-lane-read-as-final-zeros.md), so the look-up gives `Missing` for good, which `LateRecords` takes for a passing fault.

**Fix.** None has been tried yet. Owners could answer such a look-up with `Answer.Lost`, as they do a subscription, and the sink could then write a dead letter that says that the record may have counted.

**Test.** `LateRecordsTest.aRecordWhoseWindowsAreLostDoesNotKeepItsOffsetForEver`, which is expected to fail. It shows only the sink's part.
