package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Finds the windows of one partition whose finals should have been compared, and were not.
 *
 * <p>The archives were opened before the logs, perhaps long before, and running nodes store, move
 * and remove finals. So a window is missing only if a new look at all folders does not find it.
 */
final class MissingFinals {
  /** Owners store a final a little after the logs allow it, and sync it within 10 s more. */
  static final long USUAL_LAG_MICROS = 15 * Micros.SECOND;

  /** Folders are read in turn, so one look can miss finals that move from one to another. */
  private static final int NEW_LOOKS = 2;

  private final AuditSource source;
  private final int partition;

  private final LongSupplier clockMicros;
  private final List<StoredFinals> owners;
  private final AuditFindings findings;
  private final long lagMicros;

  /** Nodes give up earlier windows that none of them has. */
  private long recomputableFromMicros;

  private long frontier;

  /** The logs that were read have every event before this that will ever count, and no other. */
  private long decidedBeforeMicros;

  /** No lane that has not been read is counted before this. */
  private long unreadFromMicros = Micros.NEVER;

  private List<StoredFinals> latestLook = List.of();
  private long firstMicros;
  private long lastMicros;
  private long windows;

  MissingFinals(
      AuditSource source,
      int partition,
      LongSupplier clockMicros,
      List<StoredFinals> owners,
      AuditFindings findings) {
    this.source = source;
    this.partition = partition;

    this.clockMicros = clockMicros;
    this.owners = owners;
    this.findings = findings;
    Settings settings = source.layout().settings();
    lagMicros =
        settings.maxUncertaintyMicros()
            + settings.withinMicros()
            + settings.paced(USUAL_LAG_MICROS);
  }

  /** Takes how far the logs have been read. */
  void goBy(LaneExtent logs) {
    frontier = logs.frontier();
    decidedBeforeMicros = logs.committedFrontier();
    long removedReachMicros = logs.removedReachMicros();
    recomputableFromMicros =
        removedReachMicros == Micros.BEGINNING
            ? Micros.BEGINNING
            : new InfluenceBounds(source.layout().settings()).recomputableFrom(removedReachMicros);
  }

  /**
   * For a window that the archives do not have as they were first opened. Returns them as they are
   * now, if they may be held against the logs.
   */
  List<StoredFinals> lookFor(long window) {
    if (isExcused(window, owners)) {
      return List.of();
    }
    for (int look = 0; windows == 0 && look < NEW_LOOKS; look++) {
      if (isInLatestLook(window) || isExcused(window, latestLook)) {
        break;
      }
      lookAgain();
    }
    long reachMicros =
        new WindowSpan(window, window).deciding(source.layout().settings()).toMicros();
    return reachMicros <= Math.min(decidedBeforeMicros, unreadFromMicros) ? latestLook : List.of();
  }

  private boolean isInLatestLook(long window) {
    return latestLook.stream().anyMatch(owner -> owner.finals(window, "").isPresent());
  }

  /** Takes, in order, each window that has results and that no node could show. */
  void add(long window) {
    if (isExcused(window, owners) || isAccountedFor(window)) {
      return;
    }
    // Once one window is missing, the audit has failed, and more looks would only take time.
    for (int look = 0; windows == 0 && look < NEW_LOOKS; look++) {
      lookAgain();
      if (isAccountedFor(window)) {
        return;
      }
    }
    firstMicros = windows++ == 0 ? window : firstMicros;
    lastMicros = window;
  }

  private boolean isAccountedFor(long window) {
    if (isInLatestLook(window)) {
      findings.note(
          "Some results were not compared: their finals were stored or moved while the audit was reading.");
      return true;
    }
    return isExcused(window, latestLook);
  }

  private boolean isRemoved(long window, List<StoredFinals> archives) {
    // In a stall the clock is ahead of the logs, and on another machine it may be behind them.
    long nowMicros = Math.max(frontier, clockMicros.getAsLong());
    boolean isRemoved =
        window < recomputableFromMicros
            || archives.stream().anyMatch(owner -> owner.hasRemoved(window, nowMicros));
    if (isRemoved) {
      findings.note("Some results were not compared: keep has removed their finals.");
    }
    return isRemoved;
  }

  /** Whether it is too early for those archives to have the window, or too late. */
  private boolean isExcused(long window, List<StoredFinals> archives) {
    if (isRemoved(window, archives)) {
      return true;
    }
    // An owner stores its first index entry as soon as the cluster runs, even if it is idle.
    boolean anyStored = archives.stream().anyMatch(owner -> owner.untilMicros() > Micros.BEGINNING);
    boolean isNew =
        window
            >= source
                .layout()
                .settings()
                .windowOf(frontier - source.lagMicros() - (anyStored ? lagMicros : 0));
    if (isNew) {
      findings.note("The newest results were not compared: no node had stored their finals yet.");
    }
    return isNew;
  }

  private void lookAgain() {
    try {
      closeLatestLook();
      AuditSource now = source.again();
      latestLook = now.openFinals(partition, findings);
      now.readChanges();
      for (int lane = 0; lane < now.layout().cluster().size(); lane++) {
        if (lane >= source.layout().cluster().size()
            || source.layout().countedFrom(lane) == Micros.NEVER) {
          // It has not been read, and may have joined since.
          unreadFromMicros = Math.min(unreadFromMicros, now.layout().countedFrom(lane));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void closeLatestLook() throws IOException {
    for (StoredFinals owner : latestLook) {
      owner.close();
    }
  }

  /** Reports the windows that are missing. */
  void finish() throws IOException {
    closeLatestLook();
    if (windows > 0) {
      findings.damage(
          "partition " + partition,
          "%s its finals for %d windows with results, from %d to %d. %s"
              .formatted(source.lacks(), windows, firstMicros, lastMicros, source.remedy()));
    }
  }
}
