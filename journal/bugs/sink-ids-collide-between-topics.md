# The Kafka sink made one event of two records in the same place

**How it showed.** By reading, and then in a test: two records without `id` got the same one if they had the same topic name, partition and offset. That happens in two Kafka clusters,
and in a topic that is made again. With the same key and kind, and within two horizons, both are `saved` and one counts.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The id was made from the record's place alone.

**Fix.** It also has a hash of the record's timestamp, amount, device and stamp, all of which are the same when it is delivered again. Records that agree in all of that, to the millisecond,
are still one event, as a mirrored topic's should be. The Kafka cluster's id was left out, since a task can get it only from the worker's private fields, and an id must not change with those.

**Test.** `EventRecordsTest.recordsInTheSamePlaceAreOneEventOnlyIfTheyAreTheSame`.

**Cost.** Such ids have changed. A record without `id` that an earlier version sent, but did not commit, counts again if this version sends it within the horizon. So stop the connector cleanly before the upgrade,
and before a change to a transform that alters those fields.
