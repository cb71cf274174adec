package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links that stay broken, so that the cluster has to recover from all its other faults without
 * them. Each node still reaches a majority, against which to check its clock: one link is broken
 * among three or four nodes, and two among more. A link is repaired only when so many nodes have
 * been removed that the rest have more broken links than that.
 */
public final class BrokenLinks {
  private record Link(int from, int to, Cancellable cut) {}

  private static final Logger LOG = LoggerFactory.getLogger(BrokenLinks.class);

  private final World world;
  private final List<Link> broken = new ArrayList<>();

  private BrokenLinks(SimulatedCluster nodes) {
    this.world = nodes.world();
    world.onNewLayout(this::repairExcess);
  }

  /** Most are between one lane's holders, and some are broken from the start. */
  public static void schedule(SimulatedCluster nodes, RandomDraws draws, long durationMicros) {
    World world = nodes.world();
    BrokenLinks links = new BrokenLinks(nodes);
    int size = world.machines().size();
    int[] everyone = IntStream.range(0, size).toArray();
    int[] focus = world.layout().holders(draws.below(size));
    for (int i = 0; i < tolerated(size); i++) {
      int[] ends = draws.oneIn(4) ? everyone : focus;
      int first = draws.below(ends.length);
      int from = ends[first];
      int to = ends[(first + 1 + draws.below(ends.length - 1)) % ends.length];
      boolean bothWays = draws.oneIn(2);
      long at = draws.oneIn(4) ? 0 : draws.between(0, durationMicros);
      world.loop().schedule(at, () -> links.cut(from, to, bothWays));
    }
  }

  private static int tolerated(int nodes) {
    return Math.min(2, (nodes - 1) / 2);
  }

  private void cut(int from, int to, boolean bothWays) {
    LOG.info("The link from {} to {} breaks, {}", from, to, bothWays ? "both ways" : "one way");
    Cancellable cut =
        world
            .network()
            .drop((a, b, message) -> (a == from && b == to) || (bothWays && a == to && b == from));
    broken.add(new Link(from, to, cut));
    repairExcess(world.layout());
  }

  /** A node that is still joining has no say about the time, so it does not count. */
  private void repairExcess(Layout layout) {
    broken.removeIf(link -> !layout.isMember(link.from) || !layout.isMember(link.to));
    int nodes = layout.members().length - layout.nodes(MemberState.JOINING).length;
    while (broken.size() > tolerated(nodes)) {
      Link link = broken.remove(broken.size() - 1);
      LOG.info("The link from {} to {} is mended, as {} nodes are left", link.from, link.to, nodes);
      link.cut.cancel();
    }
  }
}
