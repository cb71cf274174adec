package io.tidemark.history;

import io.tidemark.history.cold.ColdContext;
import io.tidemark.host.Host;
import io.tidemark.host.Permits;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What all of a node's series share.
 *
 * @param writer runs the jobs that change files
 * @param pace limits the copying of old history to {@code copy_mb_per_s}
 * @param archivesUnderWay those of which a piece is being fetched or written
 * @param laneHolders the nodes that hold any lane, but for those that are gone
 */
public record Context(
    Host host,
    Supplier<NodeConditions> node,
    Worker writer,
    CopyPace pace,
    Set<SeriesId> archivesUnderWay,
    Optional<ColdContext> cold,
    Supplier<int[]> laneHolders,
    Supplier<Permits> permits) {
  /** How long a peer may take to answer, beside the time on the wire. */
  static final long ANSWER_MICROS = 2 * Timing.RETRY_MICROS;

  public NodeConditions conditions() {
    return node.get();
  }

  public boolean allows(Permits.Action action) {
    return permits.get().allows(action);
  }

  boolean isDiskFull() {
    return conditions().isDiskFull().getAsBoolean();
  }

  public long nowMicros() {
    return host.loop().nowMicros();
  }

  public long paced(long micros) {
    return host.layout().settings().paced(micros);
  }
}
