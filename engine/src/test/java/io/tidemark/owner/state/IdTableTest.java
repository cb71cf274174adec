package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class IdTableTest {
  private static final long REMEMBERED = 10 * Micros.SECOND;

  private final SplittableRandom random = new SplittableRandom(1);
  private final IdTable table = new IdTable(0, REMEMBERED);
  private final Map<Long, CopyPlace> places = new HashMap<>();

  private static PageSlot page(long window) {
    return new PageSlot(
        new PageView(window, 0, 0, window, window, window, 0, new CopyFlags(0), null, null));
  }

  private void fill(int second) {
    PageSlot page = page(second * Micros.SECOND);
    long[] identities =
        random.longs(EventPage.MAX_EVENTS).map(identity -> identity & ~0x1F0L).toArray();
    int[] matchCounts = new int[identities.length];
    table.probe(
        identities,
        identities.length,
        new long[identities.length],
        matchCounts,
        new boolean[identities.length]);
    for (int i = 0; i < identities.length; i++) {
      assertThat(table.addProbed(identities[i], table.expect(page, 1) + i, matchCounts[i]))
          .isTrue();
      places.put(identities[i], CopyPlace.in(page, i));
    }
    table.expireBefore(page.window - REMEMBERED);
  }

  private List<CopyPlace> find(long identity) {
    IntArrayList found = new IntArrayList();
    table.find(identity, found);
    return found
        .intStream()
        .mapToObj(one -> CopyPlace.in(table.pageOf(one), IdTable.indexOf(one)))
        .toList();
  }

  @Test
  void findsJustTheIdsThatHaveNeitherExpiredNorBeenRemoved() {
    IntStream.range(0, 30).forEach(this::fill);
    places.forEach(
        (identity, place) -> {
          if (place.index() % 3 == 0) {
            table.remove(identity, place);
          }
        });
    places.forEach(
        (identity, place) ->
            assertThat(find(identity))
                .isEqualTo(
                    place.window() < 19 * Micros.SECOND || place.index() % 3 == 0
                        ? List.of()
                        : List.of(place)));
  }

  @Test
  void anIdWithAnothersFingerprintIsRuledOutByItsCheck() {
    fill(0);
    assertThat(places.keySet()).allMatch(identity -> find(identity ^ 1 << 12).isEmpty());
  }

  @Test
  void findsAllCopiesOfAnIdThoughTheyFillManyBuckets() {
    PageSlot page = page(0);
    IntStream.range(0, 500).forEach(index -> table.add(-1, page, index));
    IntStream.range(0, 100).forEach(index -> table.remove(-1, CopyPlace.in(page, index)));

    assertThat(find(-1).stream().mapToInt(CopyPlace::index).sorted().toArray())
        .isEqualTo(IntStream.range(100, 500).toArray());
  }

  @Test
  void aRepeatIsDeclinedOnlyForACopyThatItsProbeDidNotSee() {
    PageSlot page = page(0);
    table.add(0, page, 0);
    int[] matchCounts = new int[2];
    table.probe(new long[2], 2, new long[2], matchCounts, new boolean[2]);

    assertThat(table.addProbed(0, table.expect(page, 1) + 1, matchCounts[0])).isTrue();
    assertThat(table.addProbed(0, table.expect(page, 1) + 2, matchCounts[1])).isFalse();
  }

  @Test
  void largeStepsStayWithinTheirLimit() {
    table.limitLeaps(1 << 20);
    for (int n = 0; n < 50; n++) {
      PageSlot page = page(0);
      IntStream.range(0, 1_000).forEach(index -> table.add(random.nextLong(), page, index));
    }

    assertThat(table.heapBytes()).isBetween(900_000L, 1_120_000L);
  }

  @Test
  void memoryStaysFlatUnderASteadyLoadAndIsGivenBackAfterIt() {
    IntStream.range(0, 80).forEach(this::fill);
    assertThat(table.heapBytes()).isLessThan(20L * 11 * EventPage.MAX_EVENTS);
    for (int second = 80; second < 120; second++) {
      table.expireBefore(second * Micros.SECOND);
    }
    assertThat(table.heapBytes()).isLessThan(16 << 10);
  }

  @Test
  void aSecondCopyAmongThoseThatWereProbedTogetherIsDeclined() {
    for (int between = 0; between < 100; between++) {
      long[] identities = random.longs(between + 2).map(identity -> identity << 9).toArray();
      identities[between + 1] = identities[0];
      int[] matchCounts = new int[identities.length];
      table.probe(
          identities,
          identities.length,
          new long[identities.length],
          matchCounts,
          new boolean[identities.length]);
      int first = table.expect(page(0), identities.length);
      for (int i = 0; i < identities.length; i++) {
        assertThat(table.addProbed(identities[i], first + i, matchCounts[i]))
            .isEqualTo(i <= between);
      }
    }
  }

  @Test
  @Tag("slow")
  void anExpiredIdDoesNotComeBackWhenThePlacesWrapRound() {
    fill(0);
    // So many live ones that no table is rebuilt to give its room back.
    for (int n = 1; n < 5_000_000; n++) {
      PageSlot page = page(n);
      table.add(random.nextLong() | 0x1F0, page, 0);
      if (n % 1_000 == 0) {
        table.expireBefore(n - 50_000);
      }
      if (n > 60_000 && n % 20_000 == 0) {
        assertThat(places.keySet()).allMatch(identity -> find(identity).isEmpty());
      }
    }
  }
}
