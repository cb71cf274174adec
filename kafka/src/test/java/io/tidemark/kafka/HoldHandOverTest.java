package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A hold outlives its task, and a restart of all nodes. */
@Tag("slow")
class HoldHandOverTest extends TaskFixture {
  @Test
  void aHoldIsNotLiftedOnTheWordOfABrokerThatHasYetToHearOfItsTopic() throws Exception {
    startCluster(1);
    Task sink = sink(HOLD, 0);
    beginABacklog(sink);
    String name = new MovingHold(client(), "kafka/test").nameOf(partition(0));
    unknownToTheBroker = Set.of(partition(0));

    sink.close(List.of(partition(0)));
    assertThat(client().findHold(0, name).get()).isPresent();

    // A topic that is really deleted takes its offsets with it.
    sink.open(List.of(partition(0)));
    committed.clear();
    sink.close(List.of(partition(0)));
    assertThat(client().findHold(0, name).get()).isEmpty();
  }

  @Test
  void aPartitionTakesItsHoldToATaskThatWouldHaveChosenAnotherNode() throws Exception {
    startCluster(3);
    Task first = sink(holdNear(0), 0);
    Task second = sink(holdNear(1), 1);
    put(first, plain(0, now()));
    long start = now();
    first.close(List.of(partition(0)));
    first.open(List.of(partition(2)));
    for (int poll = 0; poll < 20; poll++) {
      put(first, plain(2, now()));
      put(second, plain(1, now()));
      Thread.sleep(100);
    }

    second.open(List.of(partition(0)));
    put(second, stamped(0, start));

    // Only the first task's worker has delivered that one.
    delivered.remove(partition(2));
    assertThat(deadLettersOnceCommitted(second)).isEmpty();
  }

  @Test
  void aConnectorThatIsGivenOtherNodesFindsItsHolds() throws Exception {
    startCluster(3);
    Task before = sink(holdNear(0), 0);
    put(before, plain(0, now()));
    long start = now();
    Thread.sleep(2_000);

    Task after = sink(holdNear(1), 0);
    put(after, stamped(0, start));

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  @Test
  void whatIsStampedWhileAllNodesAreDownCounts() throws Exception {
    startCluster(3);
    Task sink = sink(HOLD, 0);
    beginABacklog(sink);
    while (!cluster.nodes().stream()
        .allMatch(node -> Files.exists(cluster.dataFolder(node).resolve("holds/placed")))) {
      Thread.sleep(100);
    }
    // A hold that was saved when it had been set only once would lapse sooner.
    for (var node : cluster.nodes()) {
      Path holds = cluster.dataFolder(node).resolve("holds/placed");
      byte[] first = Files.readAllBytes(holds);
      while (Arrays.equals(first, Files.readAllBytes(holds))) {
        put(sink);
        Thread.sleep(100);
      }
    }

    cluster.kill(0);
    long outage = now();
    cluster.startNode(0);
    cluster.awaitReady();
    put(sink, stamped(0, outage));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }
}
