package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.RemoveMembers;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.runtime.Permission;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Clusters with more nodes than a lane has holders. */
@Tag("slow")
class HoldsOnAllNodesTest extends TaskFixture {
  /** In a stop of one node after another, any may be the last to lead the lanes. */
  @Test
  void aBacklogOutlivesAllHoldersOfItsLaneStoppingInTurn() throws Exception {
    startCluster(spec(5).perProcess(1));
    Task sink = sink(holdNear(0), 0);
    long start = beginABacklog(sink);
    int[] holders = client().layout().holders(0);

    for (int holder : holders) {
      cluster.terminate(holder);
      Thread.sleep(1_500);
    }
    IntStream.of(holders).forEach(cluster::startNode);
    cluster.awaitReady();
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void aBacklogOutlivesTheRemovalOfAllHoldersOfItsLane() throws Exception {
    startCluster(6);
    Task sink = sink(holdNear(0), 0);
    beginABacklog(sink);
    unread.clear();
    TidemarkClient client = client();
    List<String> leaving =
        IntStream.of(client.layout().holders(0)).mapToObj(cluster.cluster()::name).toList();
    var members =
        new MembersClient(cluster.addresses(), token(Permission.ADMINISTER), cluster.sslContext());
    var removal = new RemoveMembers(members, leaving, new PrintWriter(new StringWriter()));

    var removed = CompletableFuture.runAsync(removal::remove, task -> new Thread(task).start());
    long lag = 3 * SECOND;
    Thread.sleep(3_000);
    while (!removed.isDone()) {
      put(sink, stamped(0, now() - lag));
      Thread.sleep(100);
    }

    removed.get();
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }
}
