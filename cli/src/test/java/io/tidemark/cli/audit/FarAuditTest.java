package io.tidemark.cli.audit;

import static io.tidemark.history.HistoryRequest.Blocks.MAX_BYTES;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.history.Catalogs;
import io.tidemark.history.HistoryRequest;
import io.tidemark.history.HistoryService;
import io.tidemark.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Over far links an audit takes as long as the round trips that it waits for one after another. */
@Tag("slow")
class FarAuditTest {
  private final BusyCluster cluster = new BusyCluster(3, Map.of("partitions", "1"));
  private final Random random = new Random(1);

  @TempDir private Path folder;
  private int roundTrips;
  private long answeredBytes;

  @Test
  void aLanesHoldersAreAskedTogether() throws IOException {
    cluster.world.runFor(30 * SECOND);
    cluster.export(folder);
    AuditSource source = DataFolders.find(List.of(folder));

    int forOne = roundTripsToReadALane(source, 1);
    int forThree = roundTripsToReadALane(source, 3);

    assertThat(forThree).isEqualTo(forOne);
  }

  @Test
  void aLongLaneComesAtMoreThanOneAnswerForEachRoundTrip() throws IOException {
    cluster.await(cluster::allAreWhole);
    for (int batch = 0; batch < 400; batch++) {
      cluster.save(eventsWithLongIds());
    }
    cluster.export(folder);

    int waitedFor = roundTripsToReadALane(DataFolders.find(List.of(folder)), 1);

    assertThat(answeredBytes).isGreaterThan(16L * MAX_BYTES);
    // An answer ends with a whole block, so one alone may be a little over the limit.
    KnownBug.expectFailure(
        "long-far-reads-are-slow",
        () -> assertThat(answeredBytes / waitedFor).isGreaterThan(2L * MAX_BYTES));
  }

  private EventWriter eventsWithLongIds() {
    EventWriter events = new EventWriter(128 << 10);
    byte[] id = new byte[48];
    for (int event = 0; event < 1_000; event++) {
      random.nextBytes(id);
      events.add(
          Event.authorization(Base64.getUrlEncoder().encodeToString(id), "m1", 100)
              .withSent(cluster.world.nowMicros()));
    }
    return events;
  }

  private int roundTripsToReadALane(AuditSource source, int holders) throws IOException {
    Map<String, Catalogs> served = new LinkedHashMap<>();
    for (int node = 0; node < holders; node++) {
      int holder = node;
      HistoryRequest.Sender sender = request -> new FarAnswer(holder, request);
      served.put("node " + node, Catalogs.servedBy(sender, MAX_BYTES));
    }
    roundTrips = 0;
    answeredBytes = 0;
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
      answeredBytes += bytes.length;
      complete(bytes);
    }

    @Override
    public void refuse(String reason) {
      completeExceptionally(new IOException(reason));
    }
  }
}
