package io.tidemark.ingest;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.PartitionSections;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The next entry of the home lane: stamped events by partition, and who waits for them. */
final class EntryBuilder {
  /** A submission, and its receipt if all goes well. */
  record Waiting(Submission submission, Receipt saved) {}

  private final @Nullable EventWriter[] partitions;
  private final List<Proposal> proposals = new ArrayList<>();
  private List<Waiting> waiting = new ArrayList<>();
  private long lowestEarliest = Micros.NEVER;
  private long highestEarliest = Micros.BEGINNING;
  private int bytes;

  EntryBuilder(int partitionCount) {
    partitions = new EventWriter[partitionCount];
  }

  void add(EventCursor event, long earliest, long latest) {
    int partition =
        KeyHash.partition(
            KeyHash.hash(event.array(), event.keyOffset(), event.keyLength()), partitions.length);
    if (partitions[partition] == null) {
      partitions[partition] = new EventWriter(64);
    }
    partitions[partition].addStamped(event, earliest, latest);
    lowestEarliest = Math.min(lowestEarliest, earliest);
    highestEarliest = Math.max(highestEarliest, earliest);
    bytes += event.bodyLength();
  }

  /** A proposal is ordered by its time as an event is by its {@code earliest}. */
  void add(Proposal proposal) {
    proposals.add(proposal);
    lowestEarliest = Math.min(lowestEarliest, proposal.timeMicros());
    highestEarliest = Math.max(highestEarliest, proposal.timeMicros());
  }

  void await(Submission submission, Receipt saved) {
    waiting.add(new Waiting(submission, saved));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && proposals.isEmpty();
  }

  int bytes() {
    return bytes;
  }

  long lowestEarliest() {
    return lowestEarliest;
  }

  LaneEntry toEntry(long frontier, long reachBeforeMicros, long writtenAfterMicros) {
    WireWriter out =
        LaneEntry.header(
            frontier,
            Math.max(reachBeforeMicros, highestEarliest),
            writtenAfterMicros,
            bytes + bytes / 2);
    proposals.forEach(proposal -> PartitionSections.write(out, proposal));
    for (int partition = 0; !isEmpty() && partition < partitions.length; partition++) {
      EventWriter events = partitions[partition];
      if (events != null && events.count() > 0) {
        PartitionSections.write(out, partition, events.batch());
      }
    }
    return new LaneEntry(out.toBytes());
  }

  /** Starts afresh, and returns who was waiting. */
  List<Waiting> clear() {
    if (isEmpty()) {
      return List.of();
    }
    for (EventWriter events : partitions) {
      if (events != null) {
        events.clear();
      }
    }
    lowestEarliest = Micros.NEVER;
    highestEarliest = Micros.BEGINNING;
    bytes = 0;
    proposals.clear();
    List<Waiting> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }
}
