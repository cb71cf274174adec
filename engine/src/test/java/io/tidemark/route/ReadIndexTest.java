package io.tidemark.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 follows a lane that node 1 leads, or believes that it leads. */
class ReadIndexTest {
  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final List<Long> committedTerms = new ArrayList<>(List.of(1L));
  private final ReadIndex[] indexes = new ReadIndex[3];
  private long leadersTerm = 1;
  private long leadersLast = 2;
  private int questions;

  ReadIndexTest() {
    world.boot(
        host -> {
          indexes[host.self()] = new ReadIndex(host, lane(host.self() == 1));
          return (from, message) -> {
            questions += host.self() == 1 ? 1 : 0;
            // The topic and the lane's number take a byte each.
            indexes[host.self()].receive(from, new WireReader(message, 2, message.length - 2));
          };
        });
    world.runFor(Micros.SECOND);
  }

  @Test
  void aBarrierLiesAfterTheLeadersLastEntryOnceItHasCommittedAnother() {
    onFollower(() -> indexes[0].raise());
    commitInTerms(1);
    assertThat(indexes[0].passedAt(2)).isZero();

    commitInTerms(1);
    assertThat(indexes[0].passedAt(1)).isZero();
    assertThat(indexes[0].passedAt(2)).isEqualTo(1);
  }

  @Test
  void aDeposedLeadersWordCountsForNothing() {
    // Term 2 has committed up to entry 4, which has not yet reached the follower.
    onFollower(() -> indexes[0].raise());
    commitInTerms(1, 2);
    assertThat(indexes[0].passedAt(3)).isZero();

    leadersTerm = 2;
    leadersLast = 4;
    onFollower(() -> indexes[0].askAgainIfDue());
    commitInTerms(2, 2);
    assertThat(indexes[0].passedAt(3)).isZero();
    assertThat(indexes[0].passedAt(4)).isEqualTo(1);
  }

  @Test
  void anyNumberOfBarriersCostOneQuestionInATick() {
    for (int millis = 0; millis < 1_000; millis++) {
      world.machine(0).host().loop().schedule(millis * Micros.MILLI, () -> indexes[0].raise());
    }
    world.runFor(2 * Micros.SECOND);
    commitInTerms(1, 1);

    assertThat(questions).isLessThanOrEqualTo(1 + (int) (Micros.SECOND / Timing.TICK_MICROS));
    assertThat(indexes[0].passedAt(3)).isEqualTo(1_000);
  }

  private void onFollower(Runnable task) {
    world.machine(0).host().loop().execute(task);
    world.runFor(Micros.SECOND);
  }

  private void commitInTerms(long... terms) {
    for (long term : terms) {
      committedTerms.add(term);
      indexes[0].confirm();
    }
  }

  private Lane lane(boolean leads) {
    return (Lane)
        Proxy.newProxyInstance(
            Lane.class.getClassLoader(),
            new Class<?>[] {Lane.class},
            (self, method, args) ->
                switch (method.getName()) {
                  case "id" -> 1;
                  case "holders" -> new int[] {0, 1};
                  case "leads" -> leads;
                  case "term" -> leadersTerm;
                  case "last" -> leadersLast;
                  case "committed" -> (long) committedTerms.size();
                  case "termAt" -> committedTerms.get(Math.toIntExact((Long) args[0]) - 1);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
