package io.tidemark.bench.local;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.IdSpelling;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.cli.audit.CommittedLane;
import io.tidemark.cli.audit.DataFolders;
import io.tidemark.event.Event;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.LaneEntry;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Settles doubts by looking for just those copies in the lane of the node that they were sent to,
 * or in all lanes if that was a gateway. It only ever adds to the receipt log, so the disks can't
 * explain away a saved event that was lost.
 */
final class LaneSearch {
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

  /** The cluster must have stopped. */
  static void resolve(Collection<UnknownCopies> unknowns, LocalCluster local, Observations seen) {
    boolean anyLane = seen.plan().workload().gateways() > 0 && !unknowns.isEmpty();
    Map<Integer, List<UnknownCopies>> byLane =
        anyLane
            ? IntStream.range(0, local.cluster().size())
                .boxed()
                .collect(Collectors.toMap(lane -> lane, lane -> List.copyOf(unknowns)))
            : unknowns.stream().collect(Collectors.groupingBy(UnknownCopies::node));
    byLane.entrySet().parallelStream()
        .forEach(
            ofLane -> {
              LaneSearch search = new LaneSearch(seen, ofLane.getKey(), ofLane.getValue());
              try {
                search.read(DataFolders.find(List.of(local.dir())));
              } catch (IOException | SetupException | UnusableFolderException e) {
                seen.failures()
                    .add(
                        FailureKind.UNRESOLVED,
                        search.doubtful.size(),
                        () -> "lane " + search.lane + ": " + e.getMessage());
              }
            });
  }

  private void read(DataFolders folders) throws IOException {
    long firstDoubt =
        seen.plan().startMicros()
            + doubtful
                .longStream()
                .map(serial -> draw.at(serial).elapsedMicros())
                .min()
                .orElseThrow();
    long from = firstDoubt - seen.plan().settings().maxUncertaintyMicros();
    CommittedLane.forEachCommitted(folders, lane, from, this::search);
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
