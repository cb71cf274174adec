package io.tidemark.survey;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 surveys six regions, to which it has no connections at first. */
class SurveyedClocksTest {
  private static final ReplicaStatus NO_COPIES =
      new ReplicaStatus(0, 0, List.of(), List.of(), List.of(), List.of(), true, Holdings.NONE);

  private final World world = new World(1, Cluster.standard(6, Settings.DEFAULTS));
  private final ClusterSurvey[] surveys = new ClusterSurvey[6];
  private final long[] offsets = new long[6];

  SurveyedClocksTest() {
    world.boot(
        host -> {
          var survey =
              new ClusterSurvey(host, () -> statusOf(host.self()), world::nowMicros, () -> true);
          surveys[host.self()] = survey;
          return (from, message) ->
              survey.receive(from, new WireReader(message, 1, message.length - 1));
        });
    world.runFor(SECOND);
  }

  @Test
  void aQuestionThatWaitsMakesNoClockSeemAhead() {
    world.network().slowSending(0, 500 * MILLI);

    assertThat(shownMillis()).hasSize(6).allMatch(millis -> Math.abs(millis) <= 10);
  }

  @Test
  void anAnswerThatWaitsMakesNoClockSeemBehind() {
    world.network().slowSending(4, 200 * MILLI);

    assertThat(shownMillis()).hasSize(6).allMatch(millis -> Math.abs(millis) <= 10);
  }

  @Test
  void overOpenConnectionsEvenSmallOffsetsShow() {
    offsets[3] = 40 * MILLI;
    offsets[4] = -40 * MILLI;
    shownMillis();
    world.runFor(2 * SECOND);

    List<Long> shown = shownMillis();

    assertThat(shown.get(3)).isBetween(30L, 50L);
    assertThat(shown.get(4)).isBetween(-50L, -30L);
  }

  private PeerStatus statusOf(int node) {
    long middle = world.nowMicros() + offsets[node];
    Stamp clock = new Stamp(middle - 50 * MILLI, middle + 50 * MILLI);
    return new PeerStatus(node, 0, clock, clock, 0, 0, NO_COPIES, List.of());
  }

  private List<Long> shownMillis() {
    List<PeerStatus> seen = new ArrayList<>();
    world.machine(0).host().loop().execute(() -> surveys[0].all(seen::addAll));
    assertThat(world.runUntil(() -> !seen.isEmpty(), 2 * SECOND)).isTrue();
    return seen.stream().map(one -> requireNonNull(one.clock()).midpoint() / MILLI).toList();
  }
}
