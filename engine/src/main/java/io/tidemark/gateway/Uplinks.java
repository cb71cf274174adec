package io.tidemark.gateway;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A gateway's connections: which nodes it dials, and which of them should get its events. */
final class Uplinks {
  private static final long REDIAL_MICROS = Timing.RETRY_MICROS;

  /** A better node is returned to once it has been healthy for this long. */
  private static final long STEADY_MICROS = Timing.FAILOVER_MICROS;

  private final GatewayHost host;
  private final Uplink.Events events;
  private final Map<Integer, Uplink> open = new TreeMap<>();
  private final Map<Integer, Long> lostAtMicros = new HashMap<>();
  private Layout layout;
  private NodePreference preference;
  private String lastTrouble = "It is still connecting.";

  /**
   * Beyond the usual nodes. It grows slowly, since all gateways see a cluster's trouble at once.
   */
  private int further;

  private long widenedAtMicros;

  Uplinks(GatewayHost host, Uplink.Events events) {
    this.host = host;
    this.events = events;
    widenedAtMicros = host.loop().nowMicros();
    layout = host.layout();
    preference = NodePreference.of(layout, host.name(), host.region());
  }

  /** Pings, dials the nodes that are wanted, and hangs up on the others. */
  void tick(@Nullable Uplink inUse) {
    if (layout != host.layout()) {
      layout = host.layout();
      preference = NodePreference.of(layout, host.name(), host.region());
    }
    List.copyOf(open.values()).forEach(uplink -> uplink.tick(uplink == inUse));
    long now = host.loop().nowMicros();
    if (anyHealthy(preference.usual())) {
      further = 0;
    } else if (!anyHealthy(wantedCount()) && now - widenedAtMicros >= REDIAL_MICROS) {
      further = Math.min(further + 1, preference.nodes().size());
      widenedAtMicros = now;
    }
    List<Integer> wanted = preference.nodes().subList(0, wantedCount());
    for (int node : wanted) {
      if (!open.containsKey(node)
          && now - lostAtMicros.getOrDefault(node, Micros.BEGINNING) >= REDIAL_MICROS) {
        open.put(node, new Uplink(host, node, events));
      }
    }
    for (Uplink uplink : List.copyOf(open.values())) {
      if (!wanted.contains(uplink.node) && uplink != inUse && uplink.isDrained()) {
        uplink.close("It is no longer needed.");
      }
    }
  }

  private int wantedCount() {
    return Math.min(preference.usual() + further, preference.nodes().size());
  }

  private boolean anyHealthy(int firstNodes) {
    return preference.nodes().stream()
        .limit(firstNodes)
        .map(open::get)
        .anyMatch(uplink -> uplink != null && uplink.isHealthy());
  }

  /**
   * The best healthy node. While the one in use is healthy, a better one must have been so for a
   * while. If none is healthy, a slow node is better than none.
   */
  @Nullable Uplink choose(@Nullable Uplink inUse) {
    boolean content = inUse != null && inUse.isHealthy();
    for (int node : preference.nodes()) {
      Uplink uplink = open.get(node);
      if (uplink != null
          && uplink.isHealthy()
          && (!content || uplink == inUse || uplink.healthyForMicros() >= STEADY_MICROS)) {
        return uplink;
      }
    }
    return inUse != null && inUse.isWilling() ? inUse : null;
  }

  /** The best node for a batch that another has refused as overloaded, if any is worth a try. */
  @Nullable Uplink withRoom() {
    for (int node : preference.nodes()) {
      Uplink uplink = open.get(node);
      if (uplink != null && uplink.mayHaveRoom()) {
        return uplink;
      }
    }
    return null;
  }

  void remove(Uplink uplink, String why) {
    open.remove(uplink.node);
    lostAtMicros.put(uplink.node, host.loop().nowMicros());
    lastTrouble = "%s: %s".formatted(host.layout().cluster().name(uplink.node), why);
  }

  void closeAll() {
    List.copyOf(open.values()).forEach(uplink -> uplink.close("The gateway has stopped."));
  }

  int count() {
    return open.size();
  }

  /** Why {@link #choose} finds none: the best node's own reason, if any has given one. */
  Receipt.Refused whyNone() {
    for (int node : preference.nodes()) {
      Uplink uplink = open.get(node);
      Receipt.Refused refused = uplink == null ? null : uplink.blocker();
      if (refused != null) {
        return new Receipt.Refused(
            refused.refusal(),
            "No node takes this gateway's events. %s says: %s"
                .formatted(layout.cluster().name(node), refused.detail()));
      }
    }
    return new Receipt.Refused(
        Refusal.UNAVAILABLE,
        "This gateway reaches no node. Send to another gateway. " + lastTrouble);
  }
}
