package io.tidemark.gossip;

import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The members that an operator has declared gone, and that have not been heard of since. The
 * majority of clocks is taken without them. Only an operator puts a node here, however long it has
 * been silent. A node leaves when it is removed, or as soon as there is news that it works again.
 *
 * <p>They are saved, so that a restart needs no second declaration.
 */
final class GoneNodes {
  private static final Logger LOG = LoggerFactory.getLogger(GoneNodes.class);
  private static final StateFile<List<Integer>> FILE =
      new StateFile<>(
          "members/gone",
          Format.GONE_FILE,
          in -> in.list(WireReader::natural),
          (nodes, out) -> out.list(nodes, (to, node) -> to.varint(node)));

  /** A node that was heard this lately has come back with an empty disk, and has a clock. */
  private static final long RUNNING_MICROS = Timing.REFRESH_MICROS;

  /** A saved declaration may be out of date, so a starting node first listens for this long. */
  private static final long LISTENING_MICROS = 2 * Timing.SILENCE_MICROS;

  /**
   * @param voidIfHeardAfterMicros news that the node worked after this time ends the declaration
   * @param inForceFromMicros when majorities begin to be taken without the node
   */
  private record Declaration(long voidIfHeardAfterMicros, long inForceFromMicros) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final StateSaver<List<Integer>> saver;
  private final Map<Integer, Declaration> declarations = new TreeMap<>();

  /** Blocks while it reads the disk. */
  GoneNodes(Host host, FailureDetector failureDetector) throws IOException {
    this.host = host;
    this.failureDetector = failureDetector;
    saver = new StateSaver<>(host, FILE);
    var saved = new Declaration(Micros.BEGINNING, host.loop().nowMicros() + LISTENING_MICROS);
    FILE.read(host.disk()).orElse(List.of()).forEach(node -> declarations.put(node, saved));
  }

  void declare(Set<Integer> nodes) {
    long now = host.loop().nowMicros();
    var declaration = new Declaration(now - RUNNING_MICROS, now);
    for (int node : new TreeSet<>(nodes)) {
      if (holds(node, declaration) && declarations.put(node, declaration) == null) {
        LOG.warn(
            "An operator has declared {} gone. Clocks are checked without it.",
            host.layout().cluster().name(node));
        saver.save(List.copyOf(declarations.keySet()));
      }
    }
  }

  /** Forgets the nodes that are back or removed, and returns those to leave out of majorities. */
  Set<Integer> review() {
    Set<Integer> inForce = new TreeSet<>();
    for (var declared : new TreeMap<>(declarations).entrySet()) {
      int node = declared.getKey();
      Declaration declaration = declared.getValue();
      if (!holds(node, declaration)) {
        declarations.remove(node);
        saver.save(List.copyOf(declarations.keySet()));
      } else if (host.loop().nowMicros() >= declaration.inForceFromMicros()) {
        inForce.add(node);
      }
    }
    return inForce;
  }

  private boolean holds(int node, Declaration declaration) {
    return node != host.self()
        && host.layout().isMember(node)
        && !failureDetector.hasWorkedSince(node, declaration.voidIfHeardAfterMicros());
  }
}
