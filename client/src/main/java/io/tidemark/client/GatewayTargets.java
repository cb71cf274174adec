package io.tidemark.client;

import io.tidemark.time.Loop;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The seeds of a client that is behind gateways. Each may be one gateway, or a load balancer. */
final class GatewayTargets implements SendTargets {
  /** A resend needs another connection, which a load balancer may give to another gateway. */
  private static final int FEWEST_LINKS = 3;

  private final List<NodeLink> links;

  GatewayTargets(Loop loop, List<String> seeds, Function<String, NodeConnection> opener) {
    links =
        IntStream.range(0, Math.max(FEWEST_LINKS, seeds.size()))
            .mapToObj(
                link -> new NodeLink(loop, () -> opener.apply(seeds.get(link % seeds.size()))))
            .toList();
  }

  List<NodeLink> links() {
    return links;
  }

  @Override
  public int[][] groupsByDistance() {
    return new int[][] {IntStream.range(0, links.size()).toArray()};
  }

  @Override
  public boolean isActive(int target) {
    return true;
  }

  @Override
  public NodeLink forSending(int target) {
    return links.get(target);
  }

  @Override
  public void onChange(Runnable listener) {}
}
