package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.membership.IncompleteWindows;
import java.io.IOException;
import java.util.List;

/** Where an audit finds one cluster's lanes and finals. */
public abstract sealed class AuditSource permits DataFolders, ColdHistory {
  abstract Layout layout();

  /** The windows that accepted losses have left incomplete. */
  abstract IncompleteWindows incomplete();

  /** The entries of a lane whose loss an operator has accepted. */
  abstract List<MissingEntries> lostEntries(int lane);

  /** How long after another one series may come here, without any fault. */
  abstract long lagMicros();

  /** Says in a finding that something is not here, such as "no data folder has". */
  abstract String lacks();

  /** What may be done about that. */
  abstract String remedy();

  /** Reports what is wrong with the source itself, before anything is read. */
  abstract void reportTo(AuditFindings findings);

  /** The same when all has been read. */
  abstract void finish(AuditFindings findings, boolean hasComparedFinals) throws IOException;

  /** Takes the newest layout and losses, since nodes may have been added or removed. */
  abstract void readChanges() throws IOException;

  /** The same source as it is now. */
  abstract AuditSource again() throws IOException;

  /** One for each copy of the partition's archive. */
  abstract List<StoredFinals> openFinals(int partition, AuditFindings findings) throws IOException;

  /** Starts early enough to miss no event with {@code earliest >= fromMicros}. */
  abstract LaneEntries openLane(int lane, long fromMicros, AuditFindings findings)
      throws IOException;

  final String name(int node) {
    return node < layout().cluster().size() ? layout().cluster().name(node) : "node " + node;
  }

  /** Reports entries that are nowhere. That is no fault if their loss was accepted. */
  final void reportAbsent(int lane, Ranges absent, AuditFindings findings) {
    Ranges accepted = MissingEntries.ranges(lostEntries(lane));
    for (Range range : absent.within(accepted).list()) {
      findings.note(
          "An operator has accepted the loss of %s of lane %s."
              .formatted(MissingEntries.describe(range), name(lane)));
    }
    for (Range range : absent.without(accepted).list()) {
      findings.damage(name(lane), lacks() + " " + MissingEntries.describe(range) + " of its lane");
    }
  }
}
