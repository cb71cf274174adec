package io.tidemark.recovery.loss;

import io.tidemark.batch.SavedBatch;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** Some copies that an owner of that partition had. */
record OwnedEvents(int partition, SavedBatch events) {
  static OwnedEvents read(WireReader in) {
    return new OwnedEvents(in.natural(), SavedBatch.read(in, in.count()));
  }

  WireWriter writeTo(WireWriter out) {
    return events.writeTo(out.varint(partition).varint(events.sizeBytes()));
  }
}
