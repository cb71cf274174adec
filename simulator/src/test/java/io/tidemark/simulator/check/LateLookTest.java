package io.tidemark.simulator.check;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.World;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The checker's first read of an entry returns only after {@code keep} has removed that entry. */
class LateLookTest {
  private final World world =
      new World(1, Cluster.standard(3, Settings.of(Map.of("horizon", "1s", "keep", "1s"))));
  private final ReplicationChecker checker = new ReplicationChecker(world, new FaultAllowances());
  private final List<Lane> copies = new ArrayList<>();
  private final List<Consumer<UnaryOperator<LaneEntry>>> slowReads = new ArrayList<>();

  LateLookTest() {
    world.boot(
        host -> {
          Node node = Node.open(host, 1 << 10);
          node.lanes()
              .onOpen(
                  lane -> {
                    if (lane.id() == 0) {
                      copies.add(lane);
                      checker.watch(host, withSlowReads(lane));
                    }
                  });
          return node::receive;
        });
    world.runUntil(
        () -> copies.size() == 3 && copies.stream().allMatch(lane -> lane.oldest().after() > 20),
        60 * SECOND);
  }

  @Test
  void anEntryThatWasSyncedWhenItWasCommittedPasses() {
    assertThat(copies).allMatch(lane -> lane.oldest().after() > 20);

    slowReads.get(0).accept(entry -> entry);
  }

  @Test
  void oneThatWasOnNoDiskThenDoesNot() {
    assertThatThrownBy(() -> slowReads.get(0).accept(LateLookTest::altered))
        .hasMessageStartingWith("SAVED_IS_SYNCED");
  }

  private static LaneEntry altered(LaneEntry entry) {
    byte[] bytes = entry.bytes().clone();
    bytes[1] ^= 1;
    return new LaneEntry(bytes);
  }

  @SuppressWarnings("unchecked")
  private Lane withSlowReads(Lane lane) {
    return (Lane)
        Proxy.newProxyInstance(
            Lane.class.getClassLoader(),
            new Class<?>[] {Lane.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("read")) {
                arguments[2] = heldBack((Consumer<List<LaneEntry>>) arguments[2]);
              }
              return method.invoke(lane, arguments);
            });
  }

  private Consumer<List<LaneEntry>> heldBack(Consumer<List<LaneEntry>> done) {
    return entries -> slowReads.add(change -> done.accept(entries.stream().map(change).toList()));
  }
}
