package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links that stay broken, so that the cluster has to recover from all its other faults without
 * them. Each node still reaches a majority, against which to check its clock: one link is broken
 * among three or four nodes, and two among more. A link is mended only when so many nodes have been
 * removed that the rest have more broken links than that.
 */
public final class BrokenLinks {
  private record Link(int from, int to, Cancellable cut) {}

  private static final Logger LOG = LoggerFactory.getLogger(BrokenLinks.class);

  private final Fleet fleet;
  private final World world;
  private final List<Link> broken = new ArrayList<>();

  private BrokenLinks(Fleet fleet) {
    this.fleet = fleet;
    this.world = fleet.world();
    world.onNewLayout(this::mendExcess);
  }

  /** Most are between one lane's holders, and some are broken from the start. */
  public static void schedule(Fleet fleet, Dice dice, long duration) {
    World world = fleet.world();
    BrokenLinks links = new BrokenLinks(fleet);
    int size = world.machines().size();
    int[] everyone = IntStream.range(0, size).toArray();
    int[] focus = world.layout().holders(dice.below(size));
    for (int i = 0; i < tolerated(size); i++) {
      int[] ends = dice.oneIn(4) ? everyone : focus;
      int first = dice.below(ends.length);
      int from = ends[first];
      int to = ends[(first + 1 + dice.below(ends.length - 1)) % ends.length];
      boolean bothWays = dice.oneIn(2);
      long at = dice.oneIn(4) ? 0 : dice.between(0, duration);
      world.loop().schedule(at, () -> links.cut(from, to, bothWays));
    }
  }

  private static int tolerated(int nodes) {
    return Math.min(2, (nodes - 1) / 2);
  }

  private void cut(int from, int to, boolean bothWays) {
    LOG.info("The link from {} to {} breaks, {}", from, to, bothWays ? "both ways" : "one way");
    fleet.excuses().broke(from, to);
    Cancellable cut =
        world
            .network()
            .drop((a, b, message) -> a == from && b == to || bothWays && a == to && b == from);
    broken.add(new Link(from, to, cut));
    mendExcess(world.layout());
  }

  /** A node that is still joining has no say about the time, so it does not count. */
  private void mendExcess(Layout layout) {
    broken.removeIf(link -> !layout.isMember(link.from) || !layout.isMember(link.to));
    int nodes = layout.members().length - layout.nodes(MemberState.JOINING).length;
    while (broken.size() > tolerated(nodes)) {
      Link link = broken.remove(broken.size() - 1);
      LOG.info("The link from {} to {} is mended, as {} nodes are left", link.from, link.to, nodes);
      link.cut.cancel();
      fleet.excuses().mended(link.from, link.to);
    }
  }
}
