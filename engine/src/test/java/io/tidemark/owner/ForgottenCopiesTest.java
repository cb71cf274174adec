package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Disk;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DecodedBatch;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.SegmentSink;
import io.tidemark.owner.archive.SpillFiles;
import io.tidemark.owner.archive.StoredWindow.Author;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.result.Totals;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An owner starts from windows in which somebody else has marked repeats as forgotten. */
class ForgottenCopiesTest {
  private static final Settings SETTINGS = Settings.of(Map.of("partitions", "1"));

  /**
   * The owner forgets the copy at 60 s, for those at 10 s and 69 s. Before its restart it had
   * forgotten the one at 69 s instead, and that version of the window comes back from another node.
   */
  @Test
  void theMarksFromBeforeAndAfterARestartAreNotBelievedTogether() throws IOException {
    List<Event> events = new ArrayList<>(List.of(authorization("other", 1, 1000, 1000)));
    for (long at : new long[] {10_000, 60_000, 69_000, 80_000, 100_000}) {
      events.add(authorization("a", at, at, at));
    }
    OwnerFixture fixture = new OwnerFixture(1, SETTINGS, 64 << 20, events);
    fixture.settle(ms(5000));
    fixture.machine.kill();
    Author before = authorOf(fixture, ms(1000));

    fixture.machine.start();
    fixture.settle(ms(8000), ms(70_000));
    fixture.settle(ms(69_000));
    fixture.machine.kill();
    storeForgotten(fixture, before, 69_000, 1);

    fixture.machine.start();
    fixture.settle(ms(110_000));
    assertThat(fixture.result(KEY, ms(80_000)).totals()).isEqualTo(Totals.ZERO);
  }

  /** Each copy that is remembered is walked past by all later ones. */
  @Test
  void fewOfAnIdsManyCopiesAreRememberedWhoeverStoredThem() throws IOException {
    OwnerFixture fixture =
        new OwnerFixture(1, SETTINGS, 64 << 20, List.of(authorization("a", 5, 80_000, 80_000)));
    fixture.machine.kill();
    storeForgotten(fixture, new Author(1, 1), 20_000, 20_000);

    fixture.machine.start();
    fixture.settle(ms(21_000));
    assertThat(((ShardGroup) fixture.feed().sink).usage().idBytes()).isLessThan(100 << 10);

    fixture.settle(ms(90_000));
    assertThat(fixture.result(KEY, ms(80_000)).totals()).isEqualTo(Totals.ZERO);
  }

  private static Author authorOf(OwnerFixture fixture, long window) throws IOException {
    Disk disk = fixture.machine.disk();
    Catalog catalog = Catalog.open(disk, SeriesId.archive(0));
    try (Archive archive = new Archive(disk, catalog, SETTINGS, TableHash.UNSEEDED)) {
      return archive.firstFrom(window).author();
    }
  }

  /** Adds a window to the archive, with forgotten repeats that differ in their amounts. */
  private static void storeForgotten(OwnerFixture fixture, Author author, long atMillis, int copies)
      throws IOException {
    long window = ms(atMillis);
    List<PageView> pages = new ArrayList<>();
    for (int first = 0; first < copies; first += 100) {
      int count = Math.min(100, copies - first);
      EventPage page = EventPage.forWriting(count);
      CopyFlags marks = new CopyFlags(count);
      for (int i = 0; i < count; i++) {
        Event copy = authorization("a", atMillis + first + i, atMillis, atMillis);
        page.append(DecodedBatch.of(copy, TableHash.UNSEEDED), 0, 1);
        marks.set(i, CopyFlags.DROPPED);
        marks.set(i, CopyFlags.FORGOTTEN);
      }
      pages.add(new PageView(window, count, window, window, window, 0, marks, page, null));
    }
    Disk disk = fixture.machine.disk();
    InfluenceBounds influence = new InfluenceBounds(SETTINGS);
    Catalog catalog = Catalog.open(disk, SeriesId.archive(0));
    SpillFiles spill = new SpillFiles(disk, influence, 1);
    ArchiveWriter.Outcome outcome =
        new ArchiveWriter(
                disk, Tuning.USUAL, influence, new SegmentSink.End(catalog), spill, author)
            .store(
                Archive.none(TableHash.UNSEEDED),
                catalog.coverage().end().position(),
                Micros.BEGINNING,
                WindowFinals.none(0, window),
                pages,
                1);
    assertThat(outcome).isInstanceOf(ArchiveWriter.Outcome.Stored.class);
  }
}
