package io.tidemark.bench.check;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.IdSpelling;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.cli.audit.AuditSource;
import io.tidemark.cli.audit.LaneEntries;
import io.tidemark.event.Event;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.LaneEntry;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Settles doubts by looking for just those copies in the lane of the node that they were sent to,
 * or in all lanes if that was a gateway. It only ever adds to the receipt log, so the disks can't
 * explain away a saved event that was lost.
 */
public final class LaneSearch {
  private final Observations seen;
  private final int lane;
  private final LongSet doubtful = new LongOpenHashSet();
  private final GeneratedEvent draw;
  private @Nullable CopyStamp previous;

  private LaneSearch(Observations seen, int lane, List<UnknownCopies> unknowns) {
    this.seen = seen;
    this.lane = lane;
    draw = new GeneratedEvent(seen.traffic());
    unknowns.forEach(unknown -> Arrays.stream(unknown.serials()).forEach(doubtful::add));
  }

  /** Gives where the lanes are. Each lane is read through a source of its own, side by side. */
  public interface Opener {
    AuditSource open() throws IOException;
  }

  /** Each copy is looked for in its node's lane. No more may be saved by now. */
  public static void inOwnLanes(
      Collection<UnknownCopies> unknowns, Opener lanes, Observations seen) {
    resolve(unknowns.stream().collect(Collectors.groupingBy(UnknownCopies::node)), lanes, seen);
  }

  /** The same for copies that any of those lanes may have. */
  public static void inLanes(
      int[] numbers, Collection<UnknownCopies> unknowns, Opener lanes, Observations seen) {
    if (!unknowns.isEmpty()) {
      resolve(
          IntStream.of(numbers)
              .boxed()
              .collect(Collectors.toMap(lane -> lane, lane -> List.copyOf(unknowns))),
          lanes,
          seen);
    }
  }

  private static void resolve(
      Map<Integer, List<UnknownCopies>> byLane, Opener lanes, Observations seen) {
    byLane.entrySet().parallelStream()
        .forEach(
            ofLane -> {
              LaneSearch search = new LaneSearch(seen, ofLane.getKey(), ofLane.getValue());
              try {
                search.read(lanes.open());
              } catch (IOException
                  | UncheckedIOException
                  | SetupException
                  | UnusableFolderException e) {
                seen.failures()
                    .add(
                        FailureKind.UNRESOLVED,
                        search.doubtful.size(),
                        () -> "lane " + search.lane + ": " + e.getMessage());
              }
            });
  }

  /**
   * A stamp is at most a horizon before its {@code sent}, and a copy is saved at most one after.
   */
  private void read(AuditSource source) throws IOException {
    LongSummaryStatistics made = doubtful.longStream().map(this::timeOf).summaryStatistics();
    long marginMicros = 3 * seen.plan().settings().horizonMicros();
    long fromMicros = made.getMin() - seen.plan().settings().maxUncertaintyMicros();
    LaneEntries.forEachCommitted(
        source, lane, fromMicros, made.getMax() + marginMicros, this::search);
  }

  /** A late event's own stamp is earlier than its making. */
  private long timeOf(long serial) {
    Stamp own = draw.at(serial).ownStamp();
    return own != null ? own.earliest() : seen.plan().startMicros() + draw.elapsedMicros();
  }

  private void search(LaneEntry entry) {
    EventColumns events = entry.events();
    ByteColumn ids = events.ids();
    for (int row = 0; row < events.count(); row++) {
      long serial = draw.serialOf(IdSpelling.text(ids.bytes(), ids.start(row), ids.length(row)));
      if (doubtful.contains(serial)) {
        enter(serial, events.event(row));
      }
    }
  }

  /** After an overload there may be millions, so those with one stamp share one object. */
  private void enter(long serial, Event event) {
    if (seen.confirms(serial, event)) {
      // Only a receipt tells what the node's own clock read.
      Stamp stamp = event.savedStamp();
      CopyStamp copy = new CopyStamp(stamp.earliest(), stamp.latest(), CopyStamp.NO_NODE);
      if (previous == null || !previous.equals(copy)) {
        previous = copy;
      }
      if (draw.at(serial).role() == EventCase.PLAIN && !draw.isResent()) {
        seen.receiptLog().savedPiece(draw.node(), draw.tick(), LongList.of(serial), previous);
      } else {
        seen.receiptLog().savedSingle(serial, previous);
      }
    }
  }
}
