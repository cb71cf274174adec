package io.tidemark.history;

import static io.tidemark.history.SampleSeries.appendEntries;
import static io.tidemark.history.SampleSeries.boundary;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.HistoryCluster.TestNode;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.SpanRef;
import io.tidemark.host.Counters;
import io.tidemark.testkit.world.SimulatedStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Three nodes of a series, and a cold store. Uploads come every six seconds. */
abstract class ColdFixture {
  static final int PAGE_BYTES = 100;

  HistoryCluster cluster = withHorizon("1s");
  SimulatedStore store = cluster.world.store();

  static HistoryCluster withHorizon(String horizon) {
    return new HistoryCluster(Map.of("cold", "file:/any", "horizon", horizon, "replicas", "3"));
  }

  List<TestNode> holders() {
    return IntStream.of(cluster.proper).mapToObj(cluster::node).toList();
  }

  void appendEverywhere(long until) throws IOException {
    for (TestNode node : holders()) {
      appendEntries(node.lane(), until);
    }
  }

  void keepLocalFrom(long second) {
    for (TestNode node : holders()) {
      for (SeriesKind kind : SeriesKind.values()) {
        node.history.keepLocalFrom(kind, second * SECOND);
      }
    }
  }

  /** Entries 0 to 199, of which the nodes have left the first 140 to the store. */
  void leaveOldEntries() throws IOException {
    appendEverywhere(200);
    keepLocalFrom(150);
    cluster.runSeconds(25);
  }

  Catalog stored(SeriesId id) throws IOException {
    ColdStore cold = new ColdStore(store, new Counters(), 1 << 20).enter(SampleCluster.IDENTITY);
    return Catalogs.in(cold, new SampleCluster(cluster.epoch)).open(id);
  }

  long dataBytes() {
    return store.objects().entrySet().stream()
        .filter(object -> object.getKey().contains(SpanRef.PART))
        .mapToLong(object -> object.getValue().length)
        .sum();
  }

  static void assertReadable(Catalog lane, long from, long until) throws IOException {
    try (HistoryReader reader = lane.coldReader()) {
      for (long position = from; position < until; position++) {
        assertThat(reader.block(position).boundaryAt(position + 1))
            .isEqualTo(boundary(position + 1));
      }
    }
  }

  static ColdStatus status(TestNode node) {
    return node.history.coldStatus().orElseThrow();
  }
}
