package io.tidemark.lane.fenced;

import io.tidemark.lane.store.LaneLog;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Who may speak in a lane: its configuration, and the newest incarnation of every node that has
 * ever taken part, which the literature calls a crash vector. Holders save it and pass it on as one
 * value. It only grows, so copies can be merged in any order. It is never changed in place.
 *
 * @param rollback the newest finding that the lane has gone back, which may be over
 */
public record LaneMembership(
    LaneConfiguration configuration,
    SortedMap<Integer, Incarnation> incarnations,
    LaneRollback rollback) {
  public static final LaneMembership NONE =
      new LaneMembership(LaneConfiguration.NONE, new TreeMap<>(), LaneRollback.NONE);

  static LaneMembership savedIn(LaneLog log) {
    return log.state().length == 0 ? NONE : read(new WireReader(log.state()));
  }

  static LaneMembership read(WireReader in) {
    LaneConfiguration configuration = LaneConfiguration.read(in);
    SortedMap<Integer, Incarnation> incarnations = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      incarnations.put(in.natural(), Incarnation.read(in));
    }
    return new LaneMembership(configuration, incarnations, LaneRollback.read(in));
  }

  WireWriter writeTo(WireWriter out) {
    configuration.writeTo(out);
    out.varint(incarnations.size());
    incarnations.forEach((node, incarnation) -> incarnation.writeTo(out.varint(node)));
    return rollback.writeTo(out);
  }

  /** Whether the lane is known to lack committed entries, and no operator has accepted that. */
  public boolean isRolledBack() {
    return rollback.generation() == configuration.generation();
  }

  /** Whether it has stopped for an heir, and may yet turn out to lack entries of its own. */
  public boolean isStoppedOnlyByHeir() {
    return isRolledBack() && rollback.isOnlyByHeir();
  }

  public Incarnation incarnationOf(int node) {
    return incarnations.getOrDefault(node, Incarnation.NONE);
  }

  /** Whether it names a node that has joined the cluster since that had so many. */
  boolean namesNodeBeyond(int nodes) {
    for (int node : configuration.voters()) {
      if (node >= nodes) {
        return true;
      }
    }
    return !incarnations.isEmpty() && incarnations.lastKey() >= nodes;
  }

  /** This and the next three return the same object if they learn nothing. */
  public LaneMembership with(LaneConfiguration other) {
    return other.isNewerThan(configuration)
        ? new LaneMembership(other, incarnations, rollback)
        : this;
  }

  LaneMembership with(int node, Incarnation incarnation) {
    Incarnation merged = incarnationOf(node).merge(incarnation);
    if (merged.equals(incarnationOf(node))) {
      return this;
    }
    SortedMap<Integer, Incarnation> newer = new TreeMap<>(incarnations);
    newer.put(node, merged);
    return new LaneMembership(configuration, newer, rollback);
  }

  public LaneMembership with(LaneRollback other) {
    LaneRollback merged = rollback.merge(other);
    return merged.equals(rollback) ? this : new LaneMembership(configuration, incarnations, merged);
  }

  public LaneMembership merge(LaneMembership other) {
    LaneMembership merged = with(other.configuration).with(other.rollback);
    for (Map.Entry<Integer, Incarnation> entry : other.incarnations.entrySet()) {
      merged = merged.with(entry.getKey(), entry.getValue());
    }
    return merged;
  }
}
