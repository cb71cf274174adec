package io.tidemark.membership;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Permits;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proposal that only node 2 has had from a lane, which is about to lose it. */
class PooledProposalsTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final ChangeLog[] logs = new ChangeLog[3];
  private KnownChanges recorded = KnownChanges.NONE;
  private final Proposal lost = join(1, "first");
  private final Proposal later = join(2, "second");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerCutRightAfterPoolingLeavesAllWithTheSameList(boolean judgedByOne) {
    world.boot(
        host -> {
          ChangeLog log = new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL);
          log.recall(recorded);
          logs[host.self()] = log;
          return (from, bytes) -> log.receive(from, new WireReader(bytes, 1, bytes.length - 1));
        });
    logs[2].add(lost);
    recorded =
        ALL.stream().map(node -> logs[node].known()).reduce(KnownChanges::with).orElseThrow();
    world.machine(0).crash();
    world.machine(1).crash();
    if (judgedByOne) {
      logs[2].complete(Micros.BEGINNING, later.timeMicros());
      world.runFor(SECOND);
    }
    world.machine(2).crash();
    world.network().isolate(2);
    ALL.forEach(node -> world.machine(node).start());
    world.runFor(SECOND);

    for (int node : ALL) {
      logs[node].add(later);
      logs[node].complete(Micros.BEGINNING, later.timeMicros() + 1);
      logs[node].complete(Micros.BEGINNING, later.timeMicros() + 1);
    }
    assertThat(ALL)
        .map(node -> List.copyOf(world.machine(node).host().layout().history()))
        .containsOnly(List.of(lost, later));
  }

  private Proposal join(int second, String name) {
    var change = new MemberChange.Join(List.of(new MemberChange.Joiner(name, 0, Map.of())));
    return new Proposal(world.nowMicros() + second * SECOND, second, change);
  }
}
