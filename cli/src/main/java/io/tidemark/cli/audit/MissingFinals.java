package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.List;

/** Finds the windows of one partition whose finals should have been compared, and were not. */
final class MissingFinals {
  /** Owners store a final a little after the logs allow it, and sync it within 10 s more. */
  private static final long USUAL_LAG_MICROS = 15 * Micros.SECOND;

  private final int partition;
  private final AuditFindings findings;
  private final long dueBeforeMicros;
  private long firstMicros;
  private long lastMicros;
  private long windows;

  /** {@code frontier} is the lowest that any lane's log ends with. */
  MissingFinals(
      Settings settings,
      int partition,
      long frontier,
      List<StoredFinals> owners,
      AuditFindings findings) {
    this.partition = partition;
    this.findings = findings;
    // An owner stores its first index entry as soon as the cluster runs, even if it is idle.
    boolean anyStored = owners.stream().anyMatch(owner -> owner.untilMicros() > Micros.BEGINNING);
    long lag =
        settings.maxUncertaintyMicros()
            + settings.withinMicros()
            + settings.paced(USUAL_LAG_MICROS);
    dueBeforeMicros = settings.windowOf(anyStored ? frontier - lag : frontier);
  }

  /** Takes, in order, each window that has results and that no node could show. */
  void add(long window) {
    if (window >= dueBeforeMicros) {
      findings.note("The newest results were not compared: no node had stored their finals yet.");
    } else {
      firstMicros = windows++ == 0 ? window : firstMicros;
      lastMicros = window;
    }
  }

  void report() {
    if (windows > 0) {
      findings.damage(
          "partition " + partition,
          "no data folder has its finals for %d windows with results, from %d to %d. Name more folders, or let its owners catch up"
              .formatted(windows, firstMicros, lastMicros));
    }
  }
}
