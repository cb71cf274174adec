package io.tidemark.recovery.loss;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Timing;
import io.tidemark.survey.PeerStatus;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Says why clocks can't date a loss, in words for an operator. The lost disks may have given finals
 * until now, and only clocks say when that is. A majority of them proves little here, since it may
 * be all new machines.
 */
final class ClockObjections {
  private static final String NEEDS_CLOCKS =
      "A loss is recorded only while all clocks agree, since the record says until when events may be lost. ";

  private ClockObjections() {}

  /** {@code frontierMicros} is the latest that those nodes have, on the scale of their clocks. */
  static Optional<String> among(Cluster cluster, List<PeerStatus> seen, long frontierMicros) {
    Map<String, Stamp> clocks = new TreeMap<>();
    for (PeerStatus one : seen) {
      String name = cluster.name(one.node());
      if (one.clock() == null || !one.clockTrusted()) {
        return Optional.of(
            NEEDS_CLOCKS + "That of %s is not trusted. Its status says why.".formatted(name));
      }
      clocks.put(name, one.clock());
    }
    if (clocks.isEmpty()) {
      return Optional.empty();
    }
    var ahead =
        Collections.max(
            clocks.entrySet(), Comparator.comparingLong(one -> one.getValue().earliest()));
    var behind =
        Collections.min(
            clocks.entrySet(), Comparator.comparingLong(one -> one.getValue().latest()));
    long apartMicros = ahead.getValue().earliest() - behind.getValue().latest();
    return apartMicros <= Timing.REFRESH_MICROS
        ? behindFrontier(behind.getKey(), behind.getValue().latest(), frontierMicros)
        : Optional.of(
            NEEDS_CLOCKS
                + "That of %s is %d ms ahead of that of %s. Repair the wrong one."
                    .formatted(ahead.getKey(), apartMicros / Micros.MILLI, behind.getKey()));
  }

  /** A frontier is a time that had passed, so a clock whose {@code latest} is earlier is slow. */
  static Optional<String> behindFrontier(String node, long latest, long frontierMicros) {
    return frontierMicros <= latest + Timing.REFRESH_MICROS
        ? Optional.empty()
        : Optional.of(
            "A loss is not recorded while a clock is behind the cluster's history, since the record says until when events may be lost. That of %s is at least %d ms behind. Repair the clocks."
                .formatted(node, (frontierMicros - latest) / Micros.MILLI));
  }
}
