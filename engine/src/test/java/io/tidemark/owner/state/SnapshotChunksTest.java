package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Snapshots of ledgers that have everything in memory, so that their archive is never read. */
class SnapshotChunksTest {
  private static final long SECOND = Micros.SECOND;
  private static final Archive UNREAD = Archive.none(TableHash.UNSEEDED);

  private final Source source = new Source(1);
  private final Source other = new Source(2);

  @Test
  void chunksBringEachCopyOnceThoughTheSourceTakesMoreMeanwhile() throws DamagedException {
    List<Event> all = events(300);
    source.take(all.subList(0, 200));
    List<Event> copied = new ArrayList<>();
    SnapshotChunk chunk = source.chunk(SnapshotCursor.at(0), 0, copied).orElseThrow();
    assertThat(chunk.isLast()).isFalse();
    for (int more = 200; !chunk.isLast() || more < 300; more = Math.min(300, more + 5)) {
      source.take(all.subList(more, Math.min(300, more + 5)));
      chunk = source.chunk(chunk.next(), 0, copied).orElseThrow();
    }
    chunk = source.chunk(chunk.next(), SECOND, copied).orElseThrow();

    assertThat(copied).containsExactlyInAnyOrderElementsOf(all);
    assertThat(chunk.next().completeBeforeMicros()).isEqualTo(SECOND);
  }

  @Test
  void onlyTheSourceThatNamedTheSeamTakesACursorBeyondItsFrontier() throws DamagedException {
    List<Event> all = events(300);
    source.take(all);
    long seam = 2 * SECOND + 150;
    Snapshot snapshot = new Snapshot(source.state, 1, 0, SECOND);

    SnapshotChunk named =
        snapshot.chunk(UNREAD, SnapshotCursor.at(0), seam, true, 1 << 20).orElseThrow();
    SnapshotChunk another =
        snapshot.chunk(UNREAD, SnapshotCursor.at(0), seam, false, 1 << 20).orElseThrow();

    assertThat(named.next().completeBeforeMicros()).isEqualTo(seam);
    assertThat(another.next().completeBeforeMicros()).isEqualTo(SECOND);
    assertThat(named.events().toEvents())
        .containsExactlyInAnyOrderElementsOf(
            all.stream().filter(event -> event.stamp().earliest() < seam).toList());
  }

  @Test
  void snapshotsOfAFewPagesEachBringEveryCopyOnce() throws DamagedException {
    List<Event> all = events(300);
    source.take(all);
    List<Event> copied = new ArrayList<>();
    SnapshotCursor cursor = SnapshotCursor.at(0);

    for (int window = 0; window < 3; window++) {
      var extent = new Snapshot.Extent(cursor.completeBeforeMicros(), 3 * SECOND, 1);
      SnapshotChunk chunk =
          new Snapshot(source.state, 1, extent, 0, Snapshot.MAX_SET_BYTES)
              .chunk(UNREAD, cursor, 3 * SECOND, true, 1 << 20)
              .orElseThrow();
      assertThat(chunk.isLast()).isEqualTo(window == 2);
      copied.addAll(chunk.events().toEvents());
      cursor = chunk.next();
    }

    assertThat(copied).containsExactlyInAnyOrderElementsOf(all);
  }

  @Test
  void aPageThatIsLargerThanAChunkComesInParts() throws DamagedException {
    List<Event> all =
        events(900).stream().map(event -> event.withDevice("d".repeat(200) + event.id())).toList();
    source.take(all);
    List<Event> copied = new ArrayList<>();
    SnapshotCursor cursor = SnapshotCursor.at(0);
    SnapshotChunk chunk;
    do {
      chunk = source.chunk(cursor, 0, copied).orElseThrow();
      assertThat(chunk.events().sizeBytes()).isLessThan(5 << 10);
      cursor = chunk.next();
    } while (!chunk.isLast());

    assertThat(copied).containsExactlyInAnyOrderElementsOf(all);
  }

  /** Other jobs read the same pages meanwhile, and the budget has been charged for them. */
  @Test
  void aChunkAddsNothingToThePagesThatItReads() throws DamagedException {
    source.take(events(300));
    List<PageSlot> pages = source.state.windows.all.get(0L).pages;
    source.state.settleBefore(SECOND);
    long bytes = pages.get(0).page().memoryBytes();

    assertThat(source.chunk(SnapshotCursor.at(0), SECOND, new ArrayList<>())).isPresent();

    assertThat(pages.get(0).page().memoryBytes()).isEqualTo(bytes);
  }

  @Test
  void aSourceWithAnotherOrderSendsUnfinishedWindowsFromTheirStart() throws DamagedException {
    List<Event> all = events(200);
    source.take(all);
    other.take(IntStream.range(0, 200).mapToObj(i -> all.get(199 - i)).toList());
    List<Event> copied = new ArrayList<>();
    SnapshotChunk chunk = source.chunk(SnapshotCursor.at(0), 0, copied).orElseThrow();
    do {
      chunk = other.chunk(chunk.next(), 0, copied).orElseThrow();
    } while (!chunk.isLast());

    assertThat(copied).containsAll(all);
  }

  @Test
  void aSourceThatMissedEventsGivesNeitherChunkNorDigestOfThem() throws DamagedException {
    source.take(events(30));
    source.state.missEventsBefore(SECOND);

    assertThat(source.chunk(SnapshotCursor.at(0), 3 * SECOND, new ArrayList<>())).isEmpty();
    assertThat(source.digest(0, 3 * SECOND)).isEmpty();
    assertThat(source.chunk(SnapshotCursor.at(SECOND), 3 * SECOND, new ArrayList<>())).isPresent();
  }

  @Test
  void aDigestCoversRepeatsThatDoNotCountButNotHowOftenACopyCame() throws DamagedException {
    List<Event> all = events(10);
    source.take(all);
    other.take(all);
    // With its page out of memory, the partition state can't tell at once that it has this very
    // copy.
    other.partition.spillPages();
    other.take(all.subList(0, 1));
    assertThat(other.partition.pages(0)).hasSize(2);
    assertThat(other.digest(0, 3 * SECOND)).isEqualTo(source.digest(0, 3 * SECOND));

    source.take(List.of(all.get(0).withStamp(new Stamp(2 * SECOND, 2 * SECOND))));
    assertThat(other.digest(0, 3 * SECOND)).isNotEqualTo(source.digest(0, 3 * SECOND));
    assertThat(other.digest(0, 2 * SECOND)).isEqualTo(source.digest(0, 2 * SECOND));
  }

  @Test
  void aDigestIsTheSameHoweverFewRepeatsItMayHoldAtOnce() throws DamagedException {
    List<Event> all = events(300);
    source.take(all);
    source.take(
        all.stream()
            .filter(event -> event.savedStamp().earliest() < SECOND)
            .map(event -> event.withStamp(new Stamp(500, 500)))
            .toList());
    List<PageView> pages = source.partition.pages(0);
    List<PageView> twice = new ArrayList<>(pages);
    PageView last = pages.get(pages.size() - 1);
    CopyFlags dropped = new CopyFlags(last.count());
    IntStream.range(0, last.count()).forEach(dropped::drop);
    twice.add(new PageView(0, 0, last.count(), 0, SECOND, SECOND, 0, dropped, last.page(), null));
    TableHash hash = new TableHash(7);

    assertThat(Snapshot.checksum(UNREAD, twice, 0, SECOND, hash, 10))
        .isEqualTo(Snapshot.checksum(UNREAD, pages, 0, SECOND, hash, 1 << 20));
  }

  @Test
  void aDigestTakesManyRepeatsInRounds() throws DamagedException {
    source.take(events(300));
    PageView page = source.partition.pages(0).get(0);
    CopyFlags dropped = new CopyFlags(page.count());
    IntStream.range(0, page.count()).forEach(dropped::drop);
    var repeats =
        new PageView(0, 0, page.count(), 0, SECOND, SECOND, 0, dropped, page.page(), null);
    var reads = new AtomicInteger();
    List<PageView> counted =
        new AbstractList<>() {
          @Override
          public PageView get(int index) {
            Objects.checkIndex(index, 1);
            reads.incrementAndGet();
            return repeats;
          }

          @Override
          public int size() {
            return 1;
          }
        };

    Snapshot.checksum(UNREAD, counted, 0, SECOND, new TableHash(7), 1);

    // A round has a pass to fill the set, and one to use it.
    assertThat(page.count()).isGreaterThan(1);
    assertThat(reads.get()).isGreaterThanOrEqualTo(2 * page.count());
  }

  @Test
  void aChunkOpensOnlySoManyWindowsHoweverFewBytesTheyHave() throws DamagedException {
    source.take(
        IntStream.range(0, 3_000)
            .mapToObj(i -> Event.signal("e" + i, "m").withStamp(new Stamp(i * SECOND, i * SECOND)))
            .toList());

    SnapshotChunk first = source.largeChunk(SnapshotCursor.at(0));
    SnapshotChunk second = source.largeChunk(first.next());

    assertThat(first.next().windows()).hasSize(2_048);
    assertThat(first.isLast()).isFalse();
    assertThat(second.next().windows()).hasSize(3_000);
    assertThat(second.isLast()).isTrue();
  }

  /** They take turns in three windows. */
  private static List<Event> events(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> {
              long time = i % 3 * SECOND + i;
              return Event.authorization("e" + i, "m", i).withStamp(new Stamp(time, time));
            })
        .toList();
  }

  private static final class Source {
    final TestPartition partition = new TestPartition(Settings.DEFAULTS, TableHash.UNSEEDED);
    final PartitionState state = partition.state;
    private final long incarnation;

    Source(long incarnation) {
      this.incarnation = incarnation;
    }

    void take(List<Event> events) {
      partition.take(events);
    }

    Optional<SnapshotChunk> chunk(SnapshotCursor cursor, long frontier, List<Event> copied)
        throws DamagedException {
      Optional<SnapshotChunk> chunk =
          new Snapshot(state, incarnation, cursor.completeBeforeMicros(), frontier)
              .chunk(UNREAD, cursor, Micros.NEVER, false, 100);
      chunk.ifPresent(one -> copied.addAll(one.events().toEvents()));
      return chunk;
    }

    SnapshotChunk largeChunk(SnapshotCursor cursor) throws DamagedException {
      return new Snapshot(state, incarnation, 0, 0)
          .chunk(UNREAD, cursor, Micros.NEVER, false, 1 << 20)
          .orElseThrow();
    }

    Optional<Snapshot.Digest> digest(long from, long until) throws DamagedException {
      return new Snapshot(state, incarnation, from, until).digest(UNREAD, from, until, 7);
    }
  }
}
