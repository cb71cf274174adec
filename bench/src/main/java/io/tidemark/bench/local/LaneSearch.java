package io.tidemark.bench.local;

import io.tidemark.bench.record.Copy;
import io.tidemark.bench.record.Doubt;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.Draw;
import io.tidemark.cli.audit.CommittedLane;
import io.tidemark.cli.audit.DataFolders;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.event.EventCursor;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Sections;
import io.tidemark.lane.store.UnusableFolderException;
import io.tidemark.server.runtime.SetupException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Settles doubts by looking for just those copies in the lane of the node that they were sent to.
 * It only ever adds to the ledger, so the disks can't explain away a saved event that was lost.
 */
final class LaneSearch {
  private final Observations seen;
  private final int lane;
  private final LongSet doubtful = new LongOpenHashSet();
  private final Draw draw;
  private Copy previous;

  private LaneSearch(Observations seen, int lane, List<Doubt> doubts) {
    this.seen = seen;
    this.lane = lane;
    draw = new Draw(seen.traffic());
    doubts.forEach(doubt -> Arrays.stream(doubt.serials()).forEach(doubtful::add));
  }

  /** The cluster must have stopped. */
  static void resolve(Collection<Doubt> doubts, LocalCluster local, Observations seen) {
    doubts.stream().collect(Collectors.groupingBy(Doubt::node)).entrySet().parallelStream()
        .forEach(
            ofLane -> {
              LaneSearch search = new LaneSearch(seen, ofLane.getKey(), ofLane.getValue());
              try {
                search.read(DataFolders.find(List.of(local.dir())));
              } catch (IOException | SetupException | UnusableFolderException e) {
                seen.verdict()
                    .add(
                        Failure.UNRESOLVED,
                        search.doubtful.size(),
                        () -> "lane " + search.lane + ": " + e.getMessage());
              }
            });
  }

  private void read(DataFolders folders) throws IOException {
    long firstDoubt =
        seen.plan().start()
            + doubtful.longStream().map(serial -> draw.at(serial).elapsed()).min().orElseThrow();
    long from = firstDoubt - seen.plan().settings().maxUncertainty();
    CommittedLane.forEachCommitted(folders, lane, from, this::search);
  }

  private void search(Entry entry) {
    for (Sections sections = entry.sections(); sections.next(); ) {
      for (EventCursor event = sections.events(); event.next(); ) {
        long serial = draw.serialOf(event);
        if (doubtful.contains(serial)) {
          enter(serial, event);
        }
      }
    }
  }

  /** After an overload there may be millions, so those with one stamp share one object. */
  private void enter(long serial, EventCursor event) {
    if (seen.confirms(serial, event.toEvent())) {
      // Only a receipt tells what the node's own clock read.
      Copy copy = new Copy(event.earliest(), event.latest(), Copy.NO_NODE);
      previous = copy.equals(previous) ? previous : copy;
      seen.ledger().savedSingle(serial, previous);
    }
  }
}
