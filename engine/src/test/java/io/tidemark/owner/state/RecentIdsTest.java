package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.Run;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
  private static final int IDS = 16_000;

  private final TestPartition partition = new TestPartition(Settings.DEFAULTS, new TableHash(1));
  private final RecentIds ids = partition.state.ids;

  private static List<Event> events(IntStream numbers, long timeMicros) {
    return numbers
        .mapToObj(
            n ->
                (n % 3 == 0 ? Event.signal("a" + n, "m") : Event.authorization("a" + n, "m", n))
                    .withDevice("d" + n % 100)
                    .withStamp(new Stamp(timeMicros + n / 5, timeMicros + n / 5)))
        .toList();
  }

  @Test
  void eachSliceFreesItsPartAndEveryResendIsStillDropped() throws IOException {
    partition.take(events(IntStream.range(0, IDS), 0)).spillPages();
    var totals = partition.totals(0).of("m");
    long allBytes = ids.heapBytes();

    for (int slice = 0; slice < 16; slice++) {
      long before = ids.heapBytes();
      partition.spillIds(allBytes / 10);
      assertThat(before - ids.heapBytes()).isBetween(allBytes / 40, allBytes / 5);

      // Few to a page are read by row, and many with their whole page.
      int step = slice % 2 == 0 ? 400 : 16;
      partition.take(events(IntStream.iterate(slice, n -> n < IDS, n -> n + step), 5_000));
      partition.readAll();
      assertThat(partition.totals(0).of("m")).isEqualTo(totals);
    }
    assertThat(ids.spillableBytes()).isEqualTo(ids.table().heapBytes());
  }

  @Test
  void oldIdsLeaveAloneSoNewCopiesMeetNoRunAndLateOnesAreStillDropped() throws IOException {
    long now = 70 * Micros.SECOND;
    partition
        .take(events(IntStream.range(0, IDS), 0))
        .take(events(IntStream.range(IDS, 2 * IDS), now));
    var totals = partition.totals(0).of("m");

    IdTable.Oldest old = ids.old(0).orElseThrow();
    assertThat(old.fill(1)).isFalse();
    // It goes into a page whose other ids are being copied.
    partition.take(events(IntStream.of(2 * IDS), 0));
    assertThat(old.fill(Long.MAX_VALUE)).isTrue();
    ids.replace(
        List.of(),
        partition
            .file
            .tryTo(file -> RecentIds.write(new RecentIds.Slice(old.copy, 0, 1), 0, file))
            .orElseThrow());
    old.forget();

    assertThat(ids.table().mostCopies()).isEqualTo(IDS + 1);
    assertThat(passingAt(now, 0, IDS)).isZero();
    assertThat(passingAt(0, 0, IDS)).isEqualTo(IDS);
    partition
        .take(events(IntStream.concat(IntStream.range(0, IDS), IntStream.of(2 * IDS)), 500_000))
        .readAll();
    assertThat(partition.totals(0).of("m").count()).isEqualTo(totals.count() + 1);
    assertThat(partition.totals(0).of("m").signals()).isEqualTo(totals.signals());
  }

  @Test
  void aHalvedFilterComesBackOnceCopiesAreLookedForThereAndItFits() throws IOException {
    partition.take(events(IntStream.range(0, IDS), 0)).spillIds();
    IntStream.range(0, 4).forEach(unused -> ids.shrinkFilters());
    assertThat(passingAt(0, IDS, 2 * IDS)).isGreaterThan(IDS / 2);
    assertThat(ids.toRefilter(Long.MAX_VALUE)).isEmpty();

    partition.take(events(IntStream.range(2 * IDS, 3 * IDS), 0));
    assertThat(ids.toRefilter(IDS)).isEmpty();
    Run run = ids.toRefilter(2 * IDS).orElseThrow();
    ids.refilter(run, RecentIds.filterOf(run));

    assertThat(passingAt(0, IDS, 2 * IDS)).isLessThan(IDS / 50);
    assertThat(passingAt(0, 0, IDS)).isEqualTo(IDS);
    assertThat(ids.toRefilter(Long.MAX_VALUE)).isEmpty();
  }

  /** How many of those ids would be looked for on the disk, if they came at that time. */
  private long passingAt(long timeMicros, int from, int until) {
    EventColumns columns = EventPage.of(events(IntStream.range(from, until), timeMicros)).events;
    long[] identities =
        IntStream.range(0, columns.count())
            .mapToLong(row -> RecentIds.identity(partition.state.hash, columns, row))
            .toArray();
    boolean[] isSeen = new boolean[identities.length];
    ids.probeOlder(
        identities, identities.length, timeMicros, timeMicros, new int[identities.length], isSeen);
    return IntStream.range(0, isSeen.length).filter(row -> isSeen[row]).count();
  }

  @Test
  void aTableThatWasSpilledInPartGoesWhenItsIdsExpire() throws IOException {
    partition.take(events(IntStream.range(0, IDS), 0)).spillIds(ids.heapBytes() / 10);

    ids.expireBefore(Micros.SECOND);

    assertThat(ids.heapBytes()).isZero();
  }
}
