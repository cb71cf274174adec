package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Counters;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.SpillFiles;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One id comes again and again, while the pages with its earlier copies spill. */
class ManyCopiesTest {
  private static final Settings SETTINGS = Settings.of(Map.of("window", "1h", "horizon", "1s"));

  private static final class Partition {
    final PartitionState state = new PartitionState(SETTINGS, 0, new TableHash(1));
    final SimulatedDisk disk = new SimulatedDisk(1);
    final SpillFiles spill = new SpillFiles(disk, state.influence, 1);
    final ArrayDeque<ShardJobs.Change> reads = new ArrayDeque<>();
    final Archive archive;
    final Deduplicator deduplicator;

    Partition() throws IOException {
      archive = new Archive(disk, Catalog.open(disk, SeriesId.archive(0)), SETTINGS, state.hash);
      deduplicator =
          new Deduplicator(
              state,
              (reading, done) -> reads.add(() -> done.accept(reading.from(archive))),
              new Counters(),
              () -> {});
    }

    void take(Event event) {
      EventWriter run = new EventWriter(64);
      run.add(event);
      deduplicator.take(run.batch(), Micros.BEGINNING);
    }

    WindowState window() {
      return requireNonNull(state.windows.get(0L));
    }

    void spillPage() throws IOException {
      for (WindowState window : state.windows.values()) {
        PageSlot slot = window.filling;
        if (slot != null) {
          slot.location = spill.write(List.of(slot.view())).get(0);
          state.pages.evict(slot);
          window.filling = null;
        }
      }
    }

    void readAll() throws IOException {
      while (!reads.isEmpty()) {
        reads.remove().run();
      }
    }
  }

  @Test
  void neitherChecksNorRememberedCopiesGrowWithTheRoundsOfSpilling() throws IOException {
    Partition partition = new Partition();
    long identity = EventPage.tableIdentity(SavedCopy.cursorAt(copy(0, 0)), partition.state.hash);
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 20; i++) {
        partition.take(copy(round, 20 * round + i));
      }
      assertThat(partition.deduplicator.pendingCheckBytes()).isLessThan(256 * 2 * 20);
      assertThat(partition.state.ids.find(identity).size()).isLessThan(20);
      partition.spillPage();
      partition.readAll();
    }

    assertThat(partition.window().totals().of("m").count()).isOne();
  }

  /** Some stretches of time are crowded, and gaps of about two horizons lie between them. */
  @Test
  void inAnyOrderJustTheCopiesCountThatFollowNoOtherWithinTwoHorizons() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Event> copies = new ArrayList<>();
      long expected = 0;
      for (long i = 0, time = 0; i < 150; i++) {
        long gap =
            random.nextInt(12) == 0
                ? 2 * Micros.SECOND + random.nextInt(-1, 2)
                : 1 + random.nextLong(Micros.SECOND / 4);
        time += gap;
        long amount = random.nextInt(1_000_000);
        expected += i == 0 || gap > 2 * Micros.SECOND ? amount : 0;
        copies.add(random.nextInt(copies.size() + 1), copy(time, amount));
      }
      Partition partition = new Partition();
      for (Event copy : copies) {
        partition.take(copy);
        if (random.nextInt(3) == 0) {
          partition.spillPage();
        }
        if (random.nextInt(6) == 0 && !partition.reads.isEmpty()) {
          partition.reads.remove().run();
        }
      }
      partition.readAll();

      assertThat(partition.window().totals().of("m").sum()).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void aCheckMayEndAfterAPreviewHasGivenUpItsWindow() throws IOException {
    Partition partition = new Partition();
    partition.take(copy(2, 1));
    partition.spillPage();
    partition.take(copy(1, 1));

    partition.state.expireBefore(SETTINGS.windowMicros());
    partition.readAll();

    assertThat(partition.state.windows).isEmpty();
  }

  @Test
  void aCopyThatWasGivenUpWhileItWasReadStandsInForNoOther() throws IOException {
    Partition partition = new Partition();
    long second = SETTINGS.windowMicros();
    for (int i = 0; i < 10; i++) {
      partition.readAll();
      partition.take(copy(second - 1 + 10 * i, 1));
      partition.spillPage();
    }

    partition.state.expireBefore(second);
    partition.readAll();
    partition.take(copy(second + 15, 1));
    partition.readAll();

    assertThat(requireNonNull(partition.state.windows.get(second)).totals().of("m").count())
        .isZero();
  }

  private static Event copy(long timeMicros, long amount) {
    return Event.authorization("a", "m", amount).withStamp(new Stamp(timeMicros, timeMicros));
  }
}
