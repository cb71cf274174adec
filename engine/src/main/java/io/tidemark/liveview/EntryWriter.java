package io.tidemark.liveview;

import io.tidemark.batch.EventColumns;
import io.tidemark.wire.WireWriter;

/** Writes single events as {@linkplain Entry entries} of a view. It is for one job at a time. */
final class EntryWriter {
  private final EventRow row;
  private final WireWriter key = new WireWriter();
  private EventColumns events = new EventColumns();

  EntryWriter(ViewPlan plan) {
    row = new EventRow(plan);
  }

  /** Later calls are about these events. */
  void turnTo(EventColumns page) {
    events = page;
    row.turnTo(page);
  }

  /** Returns false, having written nothing, if the event is not the view's, or not of that part. */
  boolean write(RoundPart part, int index, WireWriter out) {
    long earliest = events.earliest()[index];
    long latest = events.latest()[index];
    if (!row.mayTake(index) || !part.has(earliest, latest) || !row.moveTo(index)) {
      return false;
    }
    key.clear();
    row.writeKey(key);
    row.writePartial(
        part.roles(earliest, latest), out.varint(key.size()).raw(key.array(), 0, key.size()));
    return true;
  }
}
