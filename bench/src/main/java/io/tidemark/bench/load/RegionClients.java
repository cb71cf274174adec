package io.tidemark.bench.load;

import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.BatchListener;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A part's clients. Each has a thread, so that receipts and results never wait for each other. */
public record RegionClients(
    LoadPart part,
    TidemarkClient sender,
    TidemarkClient reader,
    int gatewaysInRegion,
    ClientConfig readerConfig)
    implements AutoCloseable {
  private static final int MAX_BYTES_IN_FLIGHT = 512 << 20;

  /** How to reach a cluster. {@code token} and {@code tls} are null unless it is secure. */
  public record Endpoint(
      ClusterFile file,
      List<GatewayEntry> gateways,
      @Nullable String token,
      @Nullable SSLContext tls) {
    public String gatewayUrl(int gateway) {
      return gateways.get(gateway).client().url(file.security() != null);
    }

    /** The cluster's node that plays a workload's node: the same, if it is laid out as usual. */
    public static int nodeFor(Layout layout, int node) {
      return nodeFor(layout, node, 0);
    }

    /**
     * The same for one tick's batch. Once the members have changed, a region's batches go round all
     * the nodes that it now has.
     */
    static int nodeFor(Layout layout, int node, int tick) {
      int[] inRegion = layout.nodesIn(regionFor(layout.cluster(), node % Workload.REGIONS));
      int place = node / Workload.REGIONS + (layout.isRearranged() ? tick : 0);
      return inRegion.length == 0 ? node : inRegion[place % inRegion.length];
    }

    private static int regionFor(Cluster cluster, int region) {
      return region % cluster.regions().names().size();
    }
  }

  public static RegionClients connect(LoadPart part, Endpoint access) throws IOException {
    List<String> nodes =
        IntStream.range(0, access.file.cluster().size()).mapToObj(access.file::clientUrl).toList();
    List<String> gateways =
        IntStream.range(0, access.gateways.size())
            .filter(gateway -> gateway % Workload.REGIONS == part.region())
            .mapToObj(access::gatewayUrl)
            .toList();
    RegionClients site =
        new RegionClients(
            part,
            TidemarkClient.connect(config(gateways.isEmpty() ? nodes : gateways, part, access)),
            TidemarkClient.connect(config(nodes, part, access)),
            gateways.size(),
            config(nodes, part, access));
    site.sender.warmUp().runAfterBoth(site.reader.warmUp(), () -> {}).join();
    return site;
  }

  /**
   * Returns false if too much is in flight. A resend that is drawn for a far gateway goes to a near
   * one.
   */
  boolean trySend(GeneratedBatch batch, byte[] run, BatchListener listener) {
    return gatewaysInRegion == 0
        ? sender.trySend(
            Endpoint.nodeFor(sender.layout(), batch.node(), batch.tick()),
            run,
            batch.size(),
            listener)
        : sender.trySendToGateway(
            batch.node() / Workload.REGIONS % gatewaysInRegion, run, batch.size(), listener);
  }

  /** The number of the node or the gateway that a {@link BatchListener} is told of. */
  int entranceOf(int target) {
    return gatewaysInRegion == 0
        ? target
        : target % gatewaysInRegion * Workload.REGIONS + part.region();
  }

  private static ClientConfig config(List<String> seeds, LoadPart part, Endpoint access) {
    Cluster cluster = access.file.cluster();
    return new ClientConfig(seeds)
        .region(cluster.regions().names().get(Endpoint.regionFor(cluster, part.region())))
        .token(access.token)
        .tls(access.tls)
        .simulateDistance(access.file.wan())
        .maxBytesInFlight(
            (int) Math.min(MAX_BYTES_IN_FLIGHT, Runtime.getRuntime().maxMemory() / 32));
  }

  @Override
  public void close() {
    sender.close();
    reader.close();
  }
}
