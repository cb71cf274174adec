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
    int[] firstEmpty = new int[identities.length];
    table.probe(identities, identities.length, firstEmpty, new boolean[identities.length]);
    for (int i = 0; i < identities.length; i++) {
      assertThat(table.addProbed(identities[i], table.locatorOf(page) + i, firstEmpty[i])).isTrue();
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
      int[] firstEmpty = new int[identities.length];
      table.probe(identities, identities.length, firstEmpty, new boolean[identities.length]);
      int first = table.locatorOf(page(0));
      for (int i = 0; i < identities.length; i++) {
        assertThat(table.addProbed(identities[i], first + i, firstEmpty[i]))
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
