package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A frozen owner says which events it has, and gives them out. */
class SalvageTest {
  private static final List<Event> EVENTS = steady(400, 2);

  private final OwnerFixture fixture = new OwnerFixture(EVENTS);
  private final int partition = fixture.partitionOf(KEY);

  @Test
  void itGivesItsArchiveItsOpenWindowsAndWhatLiesBeyondTheFrontier() {
    fixture.settle(ms(350_300), ms(355_000));

    assertThat(freeze()).isEqualTo(Ranges.of(Micros.BEGINNING, ms(350_300)));
    assertThat(fixture.feeds).isEmpty();
    assertThat(salvage(ms(400), ms(350_300))).isEqualTo(between(400, 350_300));
    assertThat(salvage(ms(400), ms(7_200))).isEqualTo(between(400, 7_200));
    assertThat(salvage(ms(350_300), Micros.NEVER)).containsAll(between(350_300, 355_000));
    assertThat(fixture.result(KEY, ms(349_000)).stage()).isEqualTo(Stage.FINAL);
  }

  @Test
  void anOwnerThatHasJustStartedGivesItsArchiveThoughItWouldSkipAhead() {
    fixture.settle(ms(20_000));
    fixture.machine.kill();
    fixture.progress.columnStored(0, ms(300_000));
    fixture.machine.start();

    assertThat(freeze()).isEqualTo(Ranges.of(Micros.BEGINNING, ms(20_000)));
    assertThat(fixture.feeds).isEmpty();
    assertThat(salvage(ms(0), Micros.NEVER)).isEqualTo(between(0, 20_000));
  }

  private Ranges freeze() {
    fixture.owner.freeze();
    fixture.world.runFor(5 * Micros.SECOND);
    return fixture.owner.salvageable().orElseThrow().get(partition);
  }

  private Set<Event> salvage(long fromMicros, long untilMicros) {
    Set<Event> copies = new HashSet<>();
    SnapshotChunk chunk = null;
    while (chunk == null || !chunk.isLast()) {
      List<Optional<SnapshotChunk>> read = new ArrayList<>();
      SnapshotCursor cursor = chunk == null ? SnapshotCursor.at(fromMicros) : chunk.next();
      fixture.owner.salvage(partition, cursor, untilMicros, read::add);
      fixture.world.runUntil(() -> !read.isEmpty(), Micros.SECOND);
      chunk = read.get(0).orElseThrow();
      copies.addAll(chunk.events().toEvents());
    }
    return copies;
  }

  private static Set<Event> between(long fromMillis, long untilMillis) {
    return EVENTS.stream()
        .filter(one -> Ranges.of(ms(fromMillis), ms(untilMillis)).contains(one.stamp().earliest()))
        .collect(Collectors.toSet());
  }
}
