package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** While some node of their own hub computes a partition, subscribers do not wait for a far one. */
@Tag("slow")
class SubscriberInHubTest {
  private static final String KEY = "shop";
  private static final int SNAPSHOT_CHUNK = 3;

  private final World world =
      new World(
          1, Cluster.standard(24, Settings.of(Map.of("survive", "auto", "owner_regions", "auto"))));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private final int owner = ownerIn("us-west");

  /** A Java client, and a stream of HTTP. */
  private List<SimulatedSubscriber> subscribers = List.of();

  private long usualMicros;

  @BeforeEach
  void subscribe() {
    nodes.boot(1 << 20);
    new RecoveryCheck(nodes).awaitReady();
    subscribers = List.of(subscriber(true), subscriber(false));
    world.runFor(25 * SECOND);
    usualMicros = slowestMicros("calm");
  }

  @AfterEach
  void checkAnswers() {
    subscribers.forEach(SimulatedSubscriber::close);
    nodes.checkResults();
  }

  @Test
  void anImpairedOwnerServesUntilItsStandInHasCaughtUp() {
    Cancellable slowSnapshot =
        world
            .network()
            .drop(
                (from, to, message) ->
                    message[0] == MessageTopic.ARCHIVE.code() && message[1] == SNAPSHOT_CHUNK);
    impair(owner);
    assertAsQuickAsUsual("the stand-in catches up");

    slowSnapshot.cancel();
    world.runFor(15 * SECOND);
    assertAsQuickAsUsual("the stand-in has caught up");

    world.machine(owner).kill();
    assertAsQuickAsUsual("the impaired owner dies");
  }

  @Test
  void aDeadOwnersStandInServes() {
    world.machine(owner).kill();
    world.runFor(15 * SECOND);
    assertAsQuickAsUsual("the owner is away");
  }

  @Test
  void aFormerStandInOfAnotherHubDoesNotHideTheNewOne() {
    replaceAFarOwnerForAWhile();
    world.machine(owner).kill();
    world.runFor(15 * SECOND);
    assertAsQuickAsUsual("away after another");
  }

  @Test
  void norDoesItWhenTheOwnerIsOnlyStarved() {
    replaceAFarOwnerForAWhile();
    impair(owner);
    world.machine(owner).starve(71 * MILLI, 10 * MILLI);
    world.runFor(10 * SECOND);
    assertAsQuickAsUsual("impaired after another");
  }

  private void replaceAFarOwnerForAWhile() {
    int far = ownerIn("singapore");
    impair(far);
    world.runFor(8 * SECOND);
    world.machine(far).disk().repair();
    world.runFor(60 * SECOND);
  }

  private void impair(int node) {
    world.machine(node).disk().fill(200 << 20);
    assertThat(world.runUntil(() -> nodes.querySender(node).isImpaired(node), 8 * SECOND)).isTrue();
  }

  private void assertAsQuickAsUsual(String when) {
    assertThat(slowestMicros(when)).as(when).isLessThan(usualMicros + 20 * MILLI);
  }

  /** Of the next five windows. */
  private long slowestMicros(String when) {
    long first = world.layout().settings().windowOf(world.nowMicros()) + SECOND;
    world.runFor(6 * SECOND);
    long slowest = 0;
    for (SimulatedSubscriber subscriber : subscribers) {
      for (int window = 0; window < 5; window++) {
        slowest = Math.max(slowest, subscriber.lagMicros(first + window * SECOND));
      }
    }
    System.out.printf("Slowest totals, %s: %d ms%n", when, slowest / MILLI);
    return slowest;
  }

  private SimulatedSubscriber subscriber(boolean direct) {
    return new SimulatedSubscriber(
        nodes,
        new Interest(Stage.TOTALS_FINAL, KeyFilter.only(List.of(KEY)), false),
        world.nowMicros(),
        nodes.reads(before(owner), direct));
  }

  private int ownerIn(String hub) {
    return IntStream.of(world.layout().owners(world.layout().partitionOf(KEY)))
        .filter(node -> regionOf(node) == Regions.STANDARD.names().indexOf(hub))
        .findFirst()
        .orElseThrow();
  }

  /** A node of the same hub that is not its stand-in. */
  private int before(int node) {
    int[] hub = world.layout().nodesIn(regionOf(node));
    return hub[(Arrays.binarySearch(hub, node) + hub.length - 1) % hub.length];
  }

  private int regionOf(int node) {
    return world.layout().cluster().region(node);
  }
}
