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
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.SegmentSink;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.result.Totals;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner starts from another's window, which has only copies that do not count. */
class StoredRepeatsTest {
  private static final Settings SETTINGS = Settings.of(Map.of("partitions", "1"));

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void theyStillDropLaterOnesThoughFewAreRemembered(int copies) throws IOException {
    OwnerFixture fixture =
        new OwnerFixture(1, SETTINGS, 64 << 20, List.of(authorization("a", 5, 80_000, 80_000)));
    fixture.machine.kill();
    storeRepeats(fixture.machine.disk(), 20_000, copies);
    fixture.machine.start();
    fixture.settle(ms(21_000));
    assertThat(fixture.heldBytes()).isLessThan(100 << 10);

    fixture.settle(ms(90_000));
    assertThat(fixture.result(KEY, ms(80_000)).totals()).isEqualTo(Totals.ZERO);
  }

  /** They differ in their amounts. */
  private static void storeRepeats(Disk disk, long atMillis, int copies) throws IOException {
    List<PageView> pages = new ArrayList<>();
    for (int first = 0; first < copies; first += 100) {
      List<Event> some =
          IntStream.range(first, Math.min(copies, first + 100))
              .mapToObj(n -> authorization("a", n, atMillis, atMillis))
              .toList();
      PageView page = PageView.of(ms(atMillis), pages.size(), EventPage.of(some));
      IntStream.range(0, some.size()).forEach(page.marks()::drop);
      pages.add(page);
    }
    SegmentSink sink = new SegmentSink.End(Catalog.open(disk, SeriesId.archive(0)));
    ArchiveWriter.Outcome outcome =
        new ArchiveWriter(disk, Tuning.USUAL, new InfluenceBounds(SETTINGS), sink, 1)
            .store(
                Archive.none(TableHash.UNSEEDED),
                Micros.BEGINNING,
                Micros.BEGINNING,
                WindowFinals.none(0, ms(atMillis)),
                pages,
                1);
    assertThat(outcome).isInstanceOf(ArchiveWriter.Outcome.Stored.class);
  }
}
