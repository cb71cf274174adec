package io.tidemark.simulator.fault;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.SavedIdentity;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of an operator's command that gives disks up. It tells every node, again and again. */
public final class GoneCommand implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(GoneCommand.class);
  private static final long TELL_AGAIN_MICROS = 500 * Micros.MILLI;
  private static final long POLL_MICROS = 100 * Micros.MILLI;
  private static final long RESUME_LIMIT_MICROS = 30 * Micros.SECOND;
  private static final long STORE_TROUBLE_LIMIT_MICROS = 60 * Micros.SECOND;

  private final SimulatedCluster nodes;
  private final World world;
  private final Set<Integer> named;
  private final Set<Integer> outOfReach;
  private final DiskLoss.Declaration word;
  private final int run;
  private final Set<Integer> back = new TreeSet<>();
  private final Cancellable again;
  private boolean ended;
  private int identity = SavedIdentity.NONE;

  /** Starts the command. */
  public GoneCommand(SimulatedCluster nodes, Set<Integer> named, DiskLoss.Declaration word) {
    this(nodes, named, word, Set.of());
  }

  /** The same, for an operator who can't reach some of the named nodes, though they run. */
  public GoneCommand(
      SimulatedCluster nodes,
      Set<Integer> named,
      DiskLoss.Declaration word,
      Set<Integer> outOfReach) {
    this.outOfReach = outOfReach;
    this.nodes = nodes;
    this.world = nodes.world();
    this.named = new TreeSet<>(named);
    this.word = word;
    run = world.random().nextInt(1, Integer.MAX_VALUE);
    LOG.info("An operator says {} of {}, in run {}", word, this.named, run);
    if (word != DiskLoss.Declaration.GONE) {
      nodes.allowances().acceptLoss();
    }
    again = world.loop().every(TELL_AGAIN_MICROS, this::tellAll);
    tellAll();
  }

  /**
   * Runs the world until finals flow on all but the named nodes that are down, and ends the
   * command. If at the limit they wait for nothing but entries that no node has, only the cold
   * store can give those. Then the time in which that was slow or down does not count, up to a
   * minute.
   */
  public void awaitFinals() {
    long sinceMicros = world.nowMicros();
    long storeTroubleMicros = 0;
    boolean needsStore = false;
    while (!stalled(sinceMicros).isEmpty()) {
      long overdueMicros = world.nowMicros() - sinceMicros - RESUME_LIMIT_MICROS;
      needsStore = needsStore || (overdueMicros >= 0 && waitsForStoredEntries(sinceMicros));
      if (overdueMicros
          >= (needsStore ? Math.min(storeTroubleMicros, STORE_TROUBLE_LIMIT_MICROS) : 0)) {
        break;
      }
      storeTroubleMicros += world.store().isSlowOrDown() ? POLL_MICROS : 0;
      world.runFor(POLL_MICROS);
    }
    cancel();
    Promise.RECOVERY.require(
        stalled(sinceMicros).isEmpty(),
        "waited 30 s for finals to resume after %s of %s: %s",
        word,
        named,
        stalled(sinceMicros));
  }

  /** A call that has waited at a paused node is dropped too. */
  @Override
  public void cancel() {
    LOG.info("Run {} ends", run);
    ended = true;
    again.cancel();
  }

  /** No node can finish joining while the frontier stands still. */
  private boolean waitsForStoredEntries(long sinceMicros) {
    List<String> reasons =
        stalledNodes(sinceMicros)
            .mapToObj(nodes::notReady)
            .flatMap(List::stream)
            .filter(why -> !why.contains("is still joining"))
            .toList();
    return word == DiskLoss.Declaration.ACCEPT_LOSS
        && !reasons.isEmpty()
        && reasons.stream().allMatch(why -> why.contains(UnavailableEntries.NOWHERE));
  }

  private List<String> stalled(long sinceMicros) {
    return stalledNodes(sinceMicros).mapToObj(node -> node + ": " + nodes.notReady(node)).toList();
  }

  private IntStream stalledNodes(long sinceMicros) {
    return IntStream.of(world.layout().members())
        .filter(node -> !named.contains(node) || isReached(node))
        .filter(node -> !world.machine(node).isUp() || nodes.status(node).frontier() < sinceMicros);
  }

  private boolean isReached(int node) {
    return world.machine(node).isUp() && !outOfReach.contains(node);
  }

  private void tellAll() {
    named.stream().filter(this::isReached).forEach(back::add);
    DiskLoss.Telling telling = new DiskLoss.Telling(true, run, new TreeSet<>(back), identity);
    for (int node : IntStream.of(world.layout().members()).filter(this::isReached).toArray()) {
      nodes.call(
          node,
          service -> {
            if (!ended && word == DiskLoss.Declaration.GONE) {
              // With no survey, which would refuse a node that is cut off: a true word must be safe
              // there too.
              service.declareGone(named);
            } else if (!ended) {
              service.considerGone(named, word, telling, this::nameIdentityIfAsked);
            }
          });
    }
  }

  /** The operator knows that the store's newest identity is the real cluster. */
  private void nameIdentityIfAsked(DiskLoss answer) {
    if (answer.refusal().filter(why -> why.contains("--identity")).isPresent()) {
      SimulatedStore store = world.store().asWritten();
      identity =
          ColdStore.identitiesIn(store).stream()
              .max(
                  Comparator.comparingLong(
                      one ->
                          ClusterDescription.in(store, one)
                              .map(ClusterDescription::rank)
                              .orElse(-1L)))
              .orElseThrow();
    }
  }
}
