package io.tidemark.recovery.loss;

import io.tidemark.host.Host;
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

  /** The loop's clock may run this much faster than the true time. */
  private static final double MAX_DRIFT = 0.001;

  private final Host host;

  /** A frontier that a clock was behind, and when that was by the loop's clock. */
  private long provenMicros = Micros.BEGINNING;

  private long provenAtMicros;

  ClockObjections(Host host) {
    this.host = host;
  }

  /**
   * @param baseMicros the time to which those clocks are relative
   * @param frontierMicros the latest that those nodes have
   */
  Optional<String> among(List<PeerStatus> seen, long baseMicros, long frontierMicros) {
    Map<String, Stamp> clocks = new TreeMap<>();
    for (PeerStatus one : seen) {
      String name = host.layout().cluster().name(one.node());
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
        ? behindFrontier(behind.getKey(), baseMicros + behind.getValue().latest(), frontierMicros)
        : Optional.of(
            NEEDS_CLOCKS
                + "That of %s is %d ms ahead of that of %s. Repair the wrong one."
                    .formatted(ahead.getKey(), apartMicros / Micros.MILLI, behind.getKey()));
  }

  /**
   * A frontier is a time that had passed, so a clock whose {@code latest} is earlier is slow. It is
   * just as slow once it has reached that frontier, so the time that has gone by since is added.
   */
  Optional<String> behindFrontier(String node, long latest, long frontierMicros) {
    long nowMicros = host.loop().nowMicros();
    long passedMicros = provenMicros + (long) ((nowMicros - provenAtMicros) * (1 - MAX_DRIFT));
    if (frontierMicros > passedMicros) {
      provenMicros = frontierMicros;
      provenAtMicros = nowMicros;
      passedMicros = frontierMicros;
    }
    if (passedMicros <= latest + Timing.REFRESH_MICROS) {
      provenMicros = Micros.BEGINNING;
      return Optional.empty();
    }
    return Optional.of(
        "A loss is not recorded while a clock is behind the cluster's history, since the record says until when events may be lost. That of %s is at least %d ms behind. Repair the clocks."
            .formatted(node, (passedMicros - latest) / Micros.MILLI));
  }
}
