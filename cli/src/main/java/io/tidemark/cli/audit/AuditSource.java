package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Where an audit finds one cluster's lanes and finals. */
public abstract sealed class AuditSource permits DataFolders, ColdHistory, RunningCluster {
  private Schema laterSchema = Schema.EMPTY;

  public abstract Layout layout();

  /** The cluster file's {@code id}. */
  abstract String clusterId();

  abstract LossRecords losses();

  /** The windows that accepted losses have left incomplete. */
  final IncompleteWindows incomplete() {
    return losses().incomplete();
  }

  /** The entries of a lane whose loss an operator has accepted. */
  final List<MissingEntries> lostEntries(int lane) {
    return losses().lostEntries(lane);
  }

  /** How long after another one series may come here, without any fault. */
  abstract long lagMicros();

  /** Of how many lanes the ends are best read side by side. */
  int laneEndsAtOnce() {
    return ParallelJobs.THREADS;
  }

  /** Says in a finding that something is not here, such as "no data folder has". */
  abstract String lacks();

  /** What may be done about that. */
  abstract String remedy();

  /** Reports what is wrong with the source itself, before anything is read. */
  abstract void reportTo(AuditFindings findings);

  /** The same when all has been read. */
  abstract void finish(AuditFindings findings, boolean hasComparedFinals) throws IOException;

  /**
   * Call it before anything is reported as wrong.
   *
   * @throws SetupException if part of the source is out of reach, which could explain that
   */
  void requireStillReachable() throws IOException {}

  /** Takes the newest layout and losses, since nodes may have been added or removed. */
  abstract void readChanges() throws IOException;

  /** The same source as it is now. */
  abstract AuditSource again() throws IOException;

  /** One for each copy of the partition's archive. */
  abstract List<StoredFinals> openFinals(int partition, AuditFindings findings) throws IOException;

  abstract LaneEntries openLane(int lane, AuditFindings findings) throws IOException;

  /** By lane. A node may have joined by the time that the other lanes' ends have been read. */
  final <T> SortedMap<Integer, T> openCountedLanes(ParallelJobs jobs, ParallelJobs.Job<T> opening)
      throws IOException {
    SortedMap<Integer, T> opened = new ConcurrentSkipListMap<>();
    for (int[] left = countedLanes(); left.length > 0; ) {
      int[] unread = left;
      jobs.run(
          unread.length, index -> opened.put(unread[index], opening.run(unread[index])) == null);
      readChanges();
      left = IntStream.of(countedLanes()).filter(lane -> !opened.containsKey(lane)).toArray();
    }
    return opened;
  }

  /**
   * The lane of a node that is joining, or never finished, has nothing, and nobody waits for it.
   */
  public final int[] countedLanes() {
    return IntStream.range(0, layout().cluster().size())
        .filter(lane -> layout().countedFrom(lane) < Micros.NEVER)
        .toArray();
  }

  /**
   * An event's added fields, by name. A running cluster may have added one since the audit began.
   */
  public final Map<String, Object> fieldsOf(Event saved) {
    Event event = withoutLostFields(saved);
    Schema schema = layout().schema();
    return (schema.covers(event) ? schema : laterSchema(event)).named(event);
  }

  final Event withoutLostFields(Event event) {
    return event.fields().isEmpty() || losses().agreed().isEmpty()
        ? event
        : losses().lostStatements().withoutLostFields(event, layout());
  }

  private synchronized Schema laterSchema(Event event) {
    if (!laterSchema.covers(event)) {
      try {
        AuditSource now = again();
        now.readChanges();
        laterSchema = now.layout().schema();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (!laterSchema.covers(event)) {
      // Only a forged event has such fields, and findings must be able to show it.
      List<Field> fields = new ArrayList<>(laterSchema.fields());
      while (fields.size() < event.fields().size()) {
        fields.add(new Field("unknown field " + fields.size(), Field.Type.STRING));
      }
      laterSchema = new Schema(0, fields, List.of(), 0, 0);
    }
    return laterSchema;
  }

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
