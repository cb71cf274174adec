package io.tidemark.simulator.gateway;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.gossip.Trouble;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Four regions of three nodes. One node is sluggish, and its region has six gateways. */
@Tag("slow")
class SluggishBehindGatewaysTest {
  private static final int VICTIM = 9;
  private static final int GATEWAYS = 6;

  private final List<Member> members =
      IntStream.range(0, 12).mapToObj(node -> new Member("n" + node, node % 4)).toList();
  private World world;
  private SimulatedCluster nodes;
  private final List<Receipt> receipts = new ArrayList<>();
  private Cancellable cure = Cancellable.NOTHING;
  private int sent;

  private void slowVictim(Map<String, String> settings) {
    world = new World(1, new Cluster(members, Regions.STANDARD, Settings.of(settings)));
    nodes = new SimulatedCluster(world);
    nodes.boot(64 << 20);
    for (int i = 0; i < GATEWAYS; i++) {
      nodes.addGateway(VICTIM % 4, world.random().split()).machine().start();
    }
    world.runFor(20 * SECOND);
    world.loop().every(50 * MILLI, this::sendThroughGateway);
    cure = world.machine(VICTIM).starve(37 * MILLI, 3 * MILLI);
  }

  @Test
  void itGivesUpItsOwnLaneAndNoProducerOrLoadBalancerNotices() {
    slowVictim(Map.of());
    world.loop().every(100 * MILLI, () -> assertThat(nodes.notReady(VICTIM)).isEmpty());
    world.runFor(35 * SECOND);
    assertThat(nodes.status(0).impaired()).isEqualTo(Map.of("n" + VICTIM, Trouble.SLUGGISH));
    assertThat(votesInItsLane()).isFalse();

    cure.cancel();
    world.runFor(50 * SECOND);
    assertThat(votesInItsLane()).isFalse();
    world.runFor(40 * SECOND);
    assertThat(votesInItsLane()).isTrue();
    assertThat(receipts).hasSizeGreaterThan(2_400).allMatch(Receipt.Saved.class::isInstance);
  }

  @Test
  void itTakesItsLaneBackForAProducerOfItsOwn() {
    slowVictim(Map.of());
    world.runFor(35 * SECOND);
    assertThat(votesInItsLane()).isFalse();

    nodes.submit(VICTIM, List.of(nextEvent()), refused -> {});
    world.runFor(10 * SECOND);
    List<Receipt> own = new ArrayList<>();
    nodes.submit(VICTIM, List.of(nextEvent()), given -> own.add(given.get(0)));
    world.runFor(SECOND);

    assertThat(own).singleElement().isInstanceOf(Receipt.Saved.class);
    assertThat(nodes.status(0).impaired()).containsOnlyKeys("n" + VICTIM);
  }

  @Test
  void whileItIsReadyItTakesTheFirstEventThatComesDirectly() {
    slowVictim(Map.of());
    world.runFor(35 * SECOND);
    assertThat(nodes.notReady(VICTIM)).isEmpty();

    List<Receipt> own = new ArrayList<>();
    nodes.submit(VICTIM, List.of(nextEvent()), given -> own.add(given.get(0)));
    world.runFor(10 * SECOND);

    KnownBug.expectFailure(
        "ready-node-refuses-a-direct-call",
        () -> assertThat(own).singleElement().isInstanceOf(Receipt.Saved.class));
  }

  @Test
  void itTakesItsLaneBackForAChangeThatItIsAskedToSave() {
    slowVictim(Map.of());
    world.runFor(35 * SECOND);
    assertThat(votesInItsLane()).isFalse();

    var change = new MemberChange.Configure(Map.of("keep", "2d"));
    List<ChangeOutcome> outcomes = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      nodes.call(VICTIM, node -> node.propose(change, outcomes::add));
      world.runFor(5 * SECOND);
    }

    assertThat(outcomes).hasSize(2).last().isInstanceOf(ChangeOutcome.Accepted.class);
  }

  @Test
  void itKeepsItsLaneForAHoldThatIsOlderThanAMinute() {
    slowVictim(Map.of("horizon", "5m"));
    long from = world.nowMicros() + SECOND;
    nodes.call(VICTIM, node -> assertThat(node.hold("upload", from, "batch")).isNull());
    world.runFor(75 * SECOND);
    assertThat(nodes.status(0).impaired()).containsOnlyKeys("n" + VICTIM);
    assertThat(votesInItsLane()).isTrue();
    assertThat(nodes.status(0).frontier()).isEqualTo(from);

    nodes.call(VICTIM, node -> node.liftHold("upload", "batch"));
    world.runFor(10 * SECOND);
    assertThat(votesInItsLane()).isFalse();
  }

  private void sendThroughGateway() {
    nodes
        .gateways()
        .get(sent % GATEWAYS)
        .submit(List.of(nextEvent()), given -> receipts.add(given.get(0)));
  }

  private Event nextEvent() {
    return Event.signal("e" + ++sent, "m" + sent % 50).withSent(world.nowMicros());
  }

  private boolean votesInItsLane() {
    return nodes.status(VICTIM).copies().lanes().stream()
        .filter(ReplicaStatus.HeldLane::votes)
        .anyMatch(held -> held.lane() == VICTIM);
  }
}
