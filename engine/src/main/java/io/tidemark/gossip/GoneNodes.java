package io.tidemark.gossip;

import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The members that an operator has declared gone, and that have not been heard of since. The
 * majority of clocks is taken without them. Only an operator puts a node here, however long it has
 * been silent. A node leaves when it is removed, or as soon as there is news that it works again.
 *
 * <p>Each is saved as the name of an empty file, so that a restart needs no second declaration.
 */
final class GoneNodes {
  private static final Logger LOG = LoggerFactory.getLogger(GoneNodes.class);
  private static final String FOLDER = "gone";

  /** A node that was heard this lately has come back with an empty disk, and has a clock. */
  private static final long RUNNING_MICROS = Micros.SECOND;

  /** A saved declaration may be out of date, so a starting node first listens for this long. */
  private static final long LISTENING_MICROS = 3 * Micros.SECOND;

  /**
   * @param voidIfHeardAfterMicros news that the node worked after this time ends the declaration
   * @param inForceFromMicros when majorities begin to be taken without the node
   */
  private record Declaration(long voidIfHeardAfterMicros, long inForceFromMicros) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final Worker worker;
  private final Map<Integer, Declaration> declarations = new TreeMap<>();

  GoneNodes(Host host, FailureDetector failureDetector) {
    this.host = host;
    this.failureDetector = failureDetector;
    worker = host.worker("gone-nodes", host.loop());
    worker.submit(
        this::listSaved,
        saved -> {
          var declaration =
              new Declaration(Micros.BEGINNING, host.loop().nowMicros() + LISTENING_MICROS);
          saved.forEach(node -> declarations.putIfAbsent(node, declaration));
        });
  }

  void declare(Set<Integer> nodes) {
    long now = host.loop().nowMicros();
    var declaration = new Declaration(now - RUNNING_MICROS, now);
    for (int node : new TreeSet<>(nodes)) {
      if (holds(node, declaration) && declarations.put(node, declaration) == null) {
        LOG.warn("An operator has declared {} gone. Clocks are checked without it.", name(node));
        worker.submit(() -> save(node), unused -> {});
      }
    }
  }

  /** Forgets the nodes that are back or removed, and returns those to leave out of majorities. */
  Set<Integer> review() {
    Set<Integer> inForce = new TreeSet<>();
    for (int node : new TreeSet<>(declarations.keySet())) {
      Declaration declaration = declarations.get(node);
      if (!holds(node, declaration)) {
        declarations.remove(node);
        worker.submit(() -> delete(node), unused -> {});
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

  private Set<Integer> listSaved() throws IOException {
    return host.disk().list(FOLDER).stream()
        .filter(name -> name.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .collect(Collectors.toSet());
  }

  private Void save(int node) throws IOException {
    host.disk().open(FOLDER + "/" + node).close();
    return null;
  }

  private Void delete(int node) throws IOException {
    host.disk().delete(FOLDER + "/" + node);
    return null;
  }

  private String name(int node) {
    return host.layout().cluster().name(node);
  }
}
