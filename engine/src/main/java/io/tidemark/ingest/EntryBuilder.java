package io.tidemark.ingest;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Receipt;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The next entry of the home lane: stamped events, and who waits for them. */
final class EntryBuilder {
  /** A submission, and its receipt if all goes well. */
  record Waiting(Submission submission, Receipt saved) {}

  /** Columns that an unusually large entry has grown beyond this are not kept for the next. */
  private static final int KEPT_BYTES = 4 << 20;

  private final int partitionCount;
  private EntryContent content;
  private WireWriter sections = new WireWriter(0);
  private List<Waiting> waiting = new ArrayList<>();
  private long lowestEarliest = Micros.NEVER;
  private long highestEarliest = Micros.BEGINNING;

  /** The events after so many are of a submission that is still being read. */
  private int awaitedEvents;

  EntryBuilder(int partitionCount) {
    this.partitionCount = partitionCount;
    content = new EntryContent(partitionCount);
  }

  /** After a submission's last event, call {@link #await} or {@link #dropUnawaited}. */
  void add(EventCursor event, long earliest, long latest) {
    long hash = KeyHash.hash(event.array(), event.keyOffset(), event.keyLength());
    content.events().add(KeyHash.partition(hash, partitionCount), event, earliest, latest);
  }

  /** A proposal is ordered by its time as an event is by its {@code earliest}. */
  void add(Proposal proposal) {
    content.add(proposal);
    include(proposal.timeMicros());
  }

  private void include(long earliest) {
    lowestEarliest = Math.min(lowestEarliest, earliest);
    highestEarliest = Math.max(highestEarliest, earliest);
  }

  void await(Submission submission, Receipt saved) {
    waiting.add(new Waiting(submission, saved));
    EventColumns events = content.events();
    for (int row = awaitedEvents; row < events.count(); row++) {
      include(events.earliest()[row]);
    }
    awaitedEvents = events.count();
  }

  void dropUnawaited() {
    content.events().truncate(awaitedEvents);
  }

  boolean isEmpty() {
    return content.isEmpty();
  }

  /** Roughly. */
  int bytes() {
    return content.events().roughSizeBytes();
  }

  long lowestEarliest() {
    return lowestEarliest;
  }

  LaneEntry toEntry(long frontier, long reachBeforeMicros, long writtenAfterMicros) {
    sections.clear();
    content.writeTo(sections);
    long reachMicros = Math.max(reachBeforeMicros, highestEarliest);
    return new LaneEntry(
        LaneEntry.header(frontier, reachMicros, writtenAfterMicros, sections.size())
            .raw(sections.array(), 0, sections.size())
            .array());
  }

  /** Starts afresh, and returns who was waiting. */
  List<Waiting> clear() {
    if (isEmpty()) {
      return List.of();
    }
    if (content.events().memoryBytes() > KEPT_BYTES) {
      content = new EntryContent(partitionCount);
      sections = new WireWriter(0);
    }
    content.clear();
    awaitedEvents = 0;
    lowestEarliest = Micros.NEVER;
    highestEarliest = Micros.BEGINNING;
    List<Waiting> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }
}
