package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrailTest {
  private final Trails trails = new Trails();

  @Test
  void itKeepsTheFirstAndLastEntryOfEachRecentTerm() {
    for (long number = 1; number <= 100_000; number++) {
      trails.add(0, sighting(number, 1 + (number - 1) / 20_000));
    }

    assertThat(numbers())
        .hasSize(Trail.MOST_SIGHTINGS)
        .contains(1L, 20_000L, 20_001L, 40_000L, 40_001L, 80_000L, 80_001L, 100_000L);
  }

  @Test
  void aRevertOfAnyAgeFindsASightingThatIsAtMostThreeTimesAsOld() {
    long newest = 3_000_000;
    for (long number = 1; number <= newest; number++) {
      trails.add(0, sighting(number, 1));
    }

    for (long age = 100; age < newest; age += age / 10) {
      long fork = newest - age;
      long before = numbers().stream().filter(number -> number <= fork).reduce(0L, Math::max);
      assertThat(newest - before).isLessThanOrEqualTo(3 * age);
    }
  }

  @Test
  void entriesOfALaneThatWentBackDisplaceNothing() {
    trails.add(0, sighting(100, 1));
    trails.add(0, sighting(200, 2));
    trails.add(0, sighting(150, 3));
    trails.add(0, sighting(250, 1));

    assertThat(numbers()).containsExactly(100L, 200L);
  }

  @Test
  void norDoesItTakeAnEntryThatIsShortOfTheNodesOwnFinals() {
    trails.add(0, sighting(100, 1));
    trails.startWithFinalsBefore(200 * SECOND);
    trails.add(0, sighting(150, 2));

    assertThat(numbers()).containsExactly(100L);
    assertThat(trails.of(0).reachedMicros()).isEqualTo(200 * SECOND);
  }

  @Test
  void anEntryIsNewsNeitherAfterASilenceNorAfterAStart() {
    Sighting sighting = sighting(100, 1);
    trails.addNews(0, sighting, 5 * SECOND);
    trails.addNews(0, sighting, 9 * SECOND);
    var saved = new WireWriter();
    trails.writeTo(saved);
    Trails restarted = Trails.read(new WireReader(saved.toBytes()));

    assertThat(trails.news(0, 4 * SECOND)).contains(sighting);
    assertThat(trails.news(0, 6 * SECOND)).isEmpty();
    assertThat(restarted.news(0, 0)).isEmpty();
    assertThat(restarted.of(0).sightings()).containsExactly(sighting);
  }

  private List<Long> numbers() {
    return trails.of(0).sightings().stream().map(one -> one.entry().number()).toList();
  }

  private static Sighting sighting(long number, long term) {
    return new Sighting(new CommitPoint(0, number, term, number * SECOND), number * SECOND + 7);
  }
}
