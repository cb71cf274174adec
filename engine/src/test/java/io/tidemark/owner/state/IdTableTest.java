package io.tidemark.owner.state;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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
    assertThat(addAll(page, 0, identities)).isEmpty();
    for (int i = 0; i < identities.length; i++) {
      places.put(identities[i], CopyPlace.in(page, i));
    }
    table.expireBefore(page.window - REMEMBERED);
  }

  /** Returns those that were declined. */
  private long[] addAll(PageSlot page, int knownMatches, long... identities) {
    NewIds ids = new NewIds();
    ids.reset(identities.length);
    int first = table.expect(page, identities.length);
    IntStream.range(0, identities.length).forEach(i -> ids.add(identities[i], first + i));
    table.addAll(ids, locator -> knownMatches);
    return Arrays.copyOf(ids.identities, ids.count);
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
  void aRepeatIsDeclinedOnlyForAMatchThatTheCallerDoesNotKnowOf() {
    PageSlot page = page(0);
    table.add(0, page, 0);
    int[] matchCounts = new int[2];
    table.probe(new long[2], 2, matchCounts, new boolean[2]);

    assertThat(matchCounts).containsExactly(1, 1);
    assertThat(addAll(page(0), 0, 0, 0)).containsExactly(0, 0);
    assertThat(addAll(page(0), 1, 0, 0)).containsExactly(0);
    assertThat(find(0)).hasSize(2);
  }

  @Test
  void afterARiseOfTheLoadATableGrowsInFewSteps() {
    IdTable slow = new IdTable(0, 60 * Micros.SECOND);
    slow.limitLeaps(Long.MAX_VALUE);
    int steps = 0;
    for (int second = 0; second < 140; second++) {
      PageSlot page = page(second * Micros.SECOND);
      long before = slow.heapBytes();
      // All go to one of its tables.
      for (int index = 0; index < (second < 70 ? 100 : 1_000); index++) {
        slow.add(random.nextLong() << 9 | 256, page, index);
      }
      steps += second >= 70 && slow.heapBytes() > before * 1.1 ? 1 : 0;
      slow.expireBefore(page.window - 60 * Micros.SECOND);
    }

    assertThat(steps).isBetween(1, 3);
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
  void oneOfTwoCopiesThatComeTogetherIsDeclined() {
    for (int between = 0; between < 300; between++) {
      long[] identities = random.longs(between + 2).map(identity -> identity << 9).toArray();
      identities[between + 1] = identities[0];
      assertThat(addAll(page(0), 0, identities)).containsExactly(identities[0]);
      assertThat(Arrays.stream(identities).allMatch(one -> find(one).size() == 1)).isTrue();
    }
  }

  /** Two small tables, so that buckets overflow, wrap round, and are rebuilt at many sizes. */
  @Test
  void agreesWithAListWhileTheRateJumpsAndCopiesAreRemoved() {
    record Copy(long identity, CopyPlace place) {}
    List<Copy> all = new ArrayList<>();
    for (int second = 0; second < 200; second++) {
      PageSlot page = page(second * Micros.SECOND);
      int count = 1 + random.nextInt(second / 25 % 2 == 0 ? 20 : 400);
      long[] identities = random.longs(count).map(identity -> identity & ~0x1FEL).toArray();
      assertThat(addAll(page, 0, identities)).isEmpty();
      for (int i = 0; i < count; i++) {
        all.add(new Copy(identities[i], CopyPlace.in(page, i)));
      }
      for (int i = count; i < count + count / 4; i++) {
        Copy again =
            new Copy(all.get(random.nextInt(all.size())).identity(), CopyPlace.in(page, i));
        assertThat(addAll(page, 0, again.identity())).hasSize(1);
        table.add(again.identity(), page, i);
        all.add(again);
        Copy gone = all.remove(random.nextInt(all.size()));
        table.remove(gone.identity(), gone.place());
        assertThat(table.has(gone.identity(), gone.place())).isFalse();
      }
      long from = page.window - REMEMBERED;
      table.expireBefore(from);

      var byIdentity =
          all.stream().collect(groupingBy(Copy::identity, mapping(Copy::place, toList())));
      byIdentity.forEach(
          (identity, copies) -> {
            copies.removeIf(place -> place.window() < from);
            List<CopyPlace> found = find(identity);
            assertThat(found.size() == copies.size() && found.containsAll(copies)).isTrue();
          });
      all.removeIf(copy -> copy.place().window() < from);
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
