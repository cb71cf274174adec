package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.Status;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only survivor of a loss was cut off, and has final windows that it has not yet stored. */
@Tag("slow")
class UnstoredFinalsInLossTest {
  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "10s", "partitions", "1")), 0, 1, 2, 3);
  private final World world = cluster.world;
  private final int survivor =
      IntStream.of(world.layout().owners(0)).filter(this::lacksALane).findFirst().orElseThrow();
  private final List<Integer> others =
      cluster.running().stream().filter(node -> node != survivor).toList();

  @Test
  void theyStayFinalIfTheOthersAreEmptiedAtOnce() {
    long window = cutOff();

    cluster.empty(Set.copyOf(others));

    assertThat(statusesAfterTheLoss(window)).containsOnly(Status.FINAL);
  }

  @Test
  void theyStayFinalIfAnEmptiedNodeHasHeardHowFarTheOthersHadStored() {
    long window = cutOff();

    cluster.empty(Set.of(others.get(0)));
    // Long enough to hear gossip, but not to catch up.
    world.runFor(300 * MILLI);
    cluster.empty(Set.of(others.get(1), others.get(2)));

    assertThat(statusesAfterTheLoss(window)).containsOnly(Status.FINAL);
  }

  @Test
  void theyStayFinalIfTheSurvivorHasSkippedAheadBeforeTheWord() {
    long window = cutOff();
    // Until the others have stored so much more that a replay is not worth its cost.
    world.runFor(30 * SECOND);

    cluster.empty(Set.of(others.get(0)));
    world.runFor(300 * MILLI);
    cluster.empty(Set.of(others.get(1), others.get(2)));

    assertThat(statusesAfterTheLoss(window)).containsOnly(Status.FINAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStayFinalIfTheSurvivorIsRestartedBeforeTheWord(boolean losesPower) {
    long window = cutOff();
    assertThat(statusAt(survivor, window)).isEqualTo(Status.FINAL);
    if (losesPower) {
      world.machine(survivor).crash();
    } else {
      world.machine(survivor).kill();
    }
    cluster.empty(Set.copyOf(others));
    world.machine(survivor).start();
    world.network().heal();
    world.runFor(4 * SECOND);

    assertThat(acceptTheLossAndAskAll(window)).containsOnly(Status.FINAL);
  }

  @Test
  void theyAreLostIfTheSurvivorDiesAtOnceWithTheOthers() {
    world.runFor(4 * SECOND);
    long window = world.layout().settings().windowOf(world.nowMicros() - 4 * SECOND);
    assertThat(statusAt(survivor, window)).isEqualTo(Status.FINAL);
    world.machine(survivor).kill();
    cluster.empty(Set.copyOf(others));
    world.machine(survivor).start();
    world.runFor(4 * SECOND);

    List<Status> statuses = acceptTheLossAndAskAll(window);

    KnownBug.expectFailure(
        "loss-marks-windows-that-a-survivor-served",
        () -> assertThat(statuses).containsOnly(Status.FINAL));
  }

  /** Returns a window that ended three seconds or more before that. */
  private long cutOff() {
    world.runFor(4 * SECOND);
    long window = world.layout().settings().windowOf(world.nowMicros() - 4 * SECOND);
    world.network().isolate(survivor);
    world.runFor(30 * SECOND);
    return window;
  }

  private List<Status> statusesAfterTheLoss(long window) {
    world.network().heal();
    world.runFor(4 * SECOND);
    assertThat(statusAt(survivor, window)).isEqualTo(Status.FINAL);
    return acceptTheLossAndAskAll(window);
  }

  private List<Status> acceptTheLossAndAskAll(long window) {
    cluster.tellAll(new TreeSet<>(others), DiskLoss.Declaration.ACCEPT_LOSS);
    cluster.await("finals", cluster::finalsFlow);
    cluster.awaitWhole();
    return IntStream.of(world.layout().owners(0))
        .mapToObj(owner -> statusAt(owner, window))
        .toList();
  }

  private Status statusAt(int owner, long window) {
    List<Answer> got = new ArrayList<>();
    Query query = new Query.KeyResult(0, "shop", window);
    cluster.on(owner, node -> node.querySender().ask(owner, query, 0, got::add));
    cluster.await("an answer", () -> !got.isEmpty());
    return ((Answer.OneResult) got.get(0)).result().totalsStatus();
  }

  private boolean lacksALane(int node) {
    return cluster.running().stream()
        .anyMatch(lane -> IntStream.of(world.layout().holders(lane)).noneMatch(one -> one == node));
  }
}
