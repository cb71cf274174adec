package io.tidemark.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Counters;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Run;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;

/** A partition's state by itself. Its pages spill, and its checks are read, when a test says so. */
final class TestPartition {
  final PartitionState state;
  final Deduplicator deduplicator;
  final Intake intake;
  final Archive archive;
  final Counters counters = new Counters();
  final ArrayDeque<ShardJobs.Change> reads = new ArrayDeque<>();
  final ArrayDeque<Runnable> afterGathering = new ArrayDeque<>();
  final ScratchFile file = new ScratchFile(new SimulatedDisk(1), 1);

  TestPartition(Settings settings, TableHash hash) {
    state = new PartitionState(settings, 0, hash);
    archive = Archive.none(hash);
    deduplicator =
        new Deduplicator(
            state,
            (reading, done) -> reads.add(() -> done.accept(reading.from(archive))),
            counters,
            () -> {},
            afterGathering::add);
    intake = new Intake(state, deduplicator, counters);
  }

  TestPartition take(List<Event> events) {
    for (int from = 0; from < events.size(); from += DeliveryReader.USUAL_EVENTS) {
      int to = Math.min(events.size(), from + DeliveryReader.USUAL_EVENTS);
      Arrivals arrivals = new Arrivals(state, EventPage.of(events.subList(from, to)).events);
      arrivals.screen(Micros.BEGINNING);
      intake.take(List.of(arrivals), ForkJoin.NONE);
    }
    return this;
  }

  WindowTotals totals(long window) {
    return state.windows.all.get(window).totals();
  }

  List<PageView> pages(long window) throws DamagedException {
    return state
        .kept(state.windows.all.values(), slot -> true)
        .between(archive, window, window + 1);
  }

  void spillPages() throws DamagedException {
    for (WindowState window : state.windows.all.values()) {
      List<PageSlot> slots = window.pages.stream().filter(slot -> slot.pendingChecks == 0).toList();
      var content =
          new KeptPages.InMemory(
              window.startMicros,
              slots.stream().map(slot -> slot.view(false)).toList(),
              new long[0]);
      state.listings.replace(
          List.of(),
          file.tryTo(writing -> PageSpill.write(List.of(content), writing))
              .orElseThrow()
              .listing());
      state.windows.evict(window, slots);
      window.filling = null;
    }
  }

  void spillIds() throws DamagedException {
    spillIds(Long.MAX_VALUE);
  }

  /** Spills one slice. */
  void spillIds(long sliceBytes) throws DamagedException {
    RecentIds.Slice slice = state.ids.freeze(sliceBytes);
    state.ids.thaw(
        slice,
        file.tryTo(writing -> RecentIds.write(slice, Micros.BEGINNING, writing)).orElseThrow());
    List<Run> merged = state.ids.toMerge();
    if (!merged.isEmpty()) {
      state.ids.replace(
          merged, file.tryTo(state.ids.merging(merged, Micros.BEGINNING)).orElseThrow());
    }
  }

  void readAll() throws IOException {
    while (!reads.isEmpty() || !afterGathering.isEmpty()) {
      if (reads.isEmpty()) {
        afterGathering.remove().run();
      } else {
        reads.remove().run();
      }
    }
  }
}
