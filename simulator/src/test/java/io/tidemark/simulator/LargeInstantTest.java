package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Answer;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Events with one and the same stamp give a view far more than its jobs have room for. */
@Tag("slow")
class LargeInstantTest {
  private static final int EVENTS = 8_000;
  private static final int CARDS = 5_000;

  /** A job of views gets 16 KB of that, and the instant has 1.6 MB. */
  private static final long STATE_BYTES = 1 << 20;

  private static final String VIEWS =
      """
      ALTER TABLE events ADD COLUMN card STRING;
      CREATE VIEW by_shop AS SELECT key, COUNT(*) AS n, COUNT(DISTINCT card) AS cards
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
      GROUP BY key, window_start, window_end HAVING n > 1;
      CREATE VIEW by_card AS SELECT card, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
      GROUP BY card, window_start, window_end""";

  private final ViewCluster cluster = new ViewCluster(Map.of("partitions", "3", "grace", "2s"));
  private final World world = cluster.world;
  private int largestMessageBytes;

  @BeforeEach
  void saveTheInstant() {
    world.machines().forEach(machine -> machine.setMemoryBudget(STATE_BYTES));
    cluster.nodes.onMessage =
        message -> {
          if (message[0] == MessageTopic.VIEWS.code()) {
            largestMessageBytes = Math.max(largestMessageBytes, message.length);
          }
        };
    cluster.run(VIEWS);
    world.runFor(3 * SECOND);
    Stamp stamp = new Stamp(world.nowMicros(), world.nowMicros() + MILLI);
    for (int first = 0; first < EVENTS; first += 500) {
      cluster.save(
          IntStream.range(first, first + 500)
              .mapToObj(
                  n ->
                      Event.authorization("e" + n, "shop", 1)
                          .withFields(List.of(card(n % CARDS)))
                          .withStamp(stamp))
              .toList());
      world.runFor(50 * MILLI);
    }
  }

  @Test
  void itComesInSmallPartsAndLeavesNothingOnTheDisk() {
    world.runFor(30 * SECOND);

    requireRightAnswers();
    assertThat(largestMessageBytes).isLessThan(100_000);
    assertThat(cluster.count(Counter.VIEW_EVENTS_READ))
        .as("a few readings by each view and owner")
        .isLessThan(100L * EVENTS);

    cluster.run("DROP VIEW by_shop; DROP VIEW by_card");
    world.runFor(60 * SECOND);

    assertThat(cluster.nodes.node(0).viewLoad().diskBytes()).isZero();
  }

  @Test
  void eachEventCountsOnceThoughPartsFailAndComeFromOtherOwners() {
    int[] steps = {0};
    world.machine(0).plantBugs(() -> ++steps[0] % 41 == 0 && steps[0] < 500);
    world.runFor(60 * SECOND);

    requireRightAnswers();
    assertThat(cluster.count(Counter.INTERNAL_ERRORS)).isPositive();
  }

  @Test
  void aRestartedOwnerCopiesTheBusyKeyInSmallParts() {
    world.runFor(30 * SECOND);
    world.machine(2).crash();
    world.machine(2).start();
    largestMessageBytes = 0;
    world.runFor(30 * SECOND);

    requireRightAnswers();
    assertThat(largestMessageBytes).isLessThan(400_000);
    assertThat(world.machine(2).host().counters().get(Counter.VIEW_EVENTS_READ)).isZero();
  }

  private static String card(int number) {
    return "%0200d".formatted(number);
  }

  private void requireRightAnswers() {
    for (int owner = 0; owner < 3; owner++) {
      assertThat(values(owner, "by_shop", "shop")).containsExactly(EVENTS, CARDS);
      for (int card = owner; card < CARDS; card += 499) {
        assertThat(values(owner, "by_card", card(card)))
            .containsExactly(card < EVENTS - CARDS ? 2 : 1);
      }
    }
  }

  private List<Integer> values(int owner, String view, String key) {
    var answer =
        (Answer.ViewResults) cluster.read(owner, view, key, world.nowMicros() - 5 * SECOND);
    assertThat(answer.status()).isEqualTo(Status.FINAL);
    return answer.results().get(0).values().stream()
        .map(one -> ((Number) one.value()).intValue())
        .toList();
  }
}
