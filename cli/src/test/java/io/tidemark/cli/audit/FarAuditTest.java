package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Catalogs;
import io.tidemark.history.HistoryRequest;
import io.tidemark.history.HistoryService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Over far links an audit takes as long as the round trips that it waits for one after another. */
@Tag("slow")
class FarAuditTest {
  private final BusyCluster cluster = new BusyCluster(3, Map.of("partitions", "1"));

  @TempDir private Path folder;
  private int roundTrips;

  @Test
  void aLanesHoldersAreAskedTogether() throws IOException {
    cluster.world.runFor(30 * SECOND);
    cluster.export(folder);
    AuditSource source = DataFolders.find(List.of(folder));

    int forOne = roundTripsToReadALane(source, 1);
    int forThree = roundTripsToReadALane(source, 3);

    assertThat(forThree).isEqualTo(forOne);
  }

  private int roundTripsToReadALane(AuditSource source, int holders) throws IOException {
    Map<String, Catalogs> served = new LinkedHashMap<>();
    for (int node = 0; node < holders; node++) {
      int holder = node;
      HistoryRequest.Sender sender = request -> new FarAnswer(holder, request);
      served.put("node " + node, Catalogs.servedBy(sender, HistoryRequest.Blocks.MAX_BYTES));
    }
    roundTrips = 0;
    var lane = new ChainedLane(source, 0, afresh -> served, new AuditFindings());
    assertThat(lane.hasNext()).isTrue();
    while (lane.hasNext()) {
      assertThat(lane.next()).isPresent();
    }
    return roundTrips;
  }

  /** It comes one round trip after it was asked for, and time passes only while one is awaited. */
  private final class FarAnswer extends CompletableFuture<byte[]> implements HistoryService.Asker {
    private final int due = roundTrips + 1;

    FarAnswer(int node, HistoryRequest request) {
      cluster.serveHistory(node, request, this);
      cluster.await(this::isDone);
    }

    @Override
    public byte[] join() {
      roundTrips = Math.max(roundTrips, due);
      return super.join();
    }

    @Override
    public boolean isWaiting() {
      return true;
    }

    @Override
    public void answer(byte[] bytes) {
      complete(bytes);
    }

    @Override
    public void refuse(String reason) {
      completeExceptionally(new IOException(reason));
    }
  }
}
