package io.tidemark.connect;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.time.Micros;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's hold, which follows its records. Its name and node are the same after a restart, and
 * it is never lifted but left to lapse, so it also covers the records of a short outage.
 */
final class MovingHold {
  private static final Logger LOG = LoggerFactory.getLogger(MovingHold.class);
  private static final long PERIOD_MICROS = 100 * Micros.MILLI;
  private static final long CHANGE_NODE_AFTER_MICROS = 2 * Micros.SECOND;

  private final TidemarkClient client;
  private final String name;
  private int node;
  private long fromMicros = Micros.NEVER;
  private long triedAtMicros;
  private long failingSinceMicros = Micros.NEVER;

  MovingHold(TidemarkClient client, String name) {
    this.client = client;
    this.name = "kafka/" + Long.toHexString(KeyHash.hash(name));
    int[] near = client.layout().nodesIn(client.layout().cluster().region(client.homeNode()));
    this.node = near[Math.floorMod(name.hashCode(), near.length)];
  }

  int node() {
    return node;
  }

  /** Whether {@link #node} should still take the event, whatever other nodes have said. */
  boolean covers(Event event) {
    return event.stamp() != null && event.stamp().earliest() >= fromMicros;
  }

  boolean stands() {
    return fromMicros != Micros.NEVER;
  }

  /**
   * Only ever forwards. A new hold stops the frontier where it is, or where the last run left it.
   */
  void moveTo(long wantedMicros, long nowMicros) {
    if (nowMicros < triedAtMicros + PERIOD_MICROS) {
      return;
    }
    triedAtMicros = nowMicros;
    try {
      Held held =
          client
              .holdAsFarAs(node, name, stands() ? Math.max(fromMicros, wantedMicros) : wantedMicros)
              .orTimeout(1, TimeUnit.SECONDS)
              .join();
      if (held instanceof Held.At at) {
        fromMicros = at.from();
        failingSinceMicros = Micros.NEVER;
      } else if (held instanceof Held.Not not) {
        onFailure(not.why().detail(), nowMicros);
      }
    } catch (CompletionException e) {
      onFailure(String.valueOf(e.getCause()), nowMicros);
    }
  }

  private void onFailure(String why, long nowMicros) {
    failingSinceMicros = Math.min(failingSinceMicros, nowMicros);
    if (nowMicros - failingSinceMicros >= CHANGE_NODE_AFTER_MICROS
        || client.layout().state(node) != MemberState.ACTIVE) {
      Cluster cluster = client.layout().cluster();
      int[] active = client.layout().nodes(MemberState.ACTIVE);
      LOG.warn("{} can't keep the hold, so it moves to another node: {}", cluster.name(node), why);
      node = IntStream.of(active).filter(other -> other > node).findFirst().orElse(active[0]);
      fromMicros = Micros.NEVER;
      failingSinceMicros = Micros.NEVER;
    }
  }
}
