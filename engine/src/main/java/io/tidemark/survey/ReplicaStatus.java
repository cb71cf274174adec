package io.tidemark.survey;

import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.LaneMembership;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one node holds and computes, and what it still lacks.
 *
 * @param savedLayoutVersion that of the layout with which it would start after a crash
 * @param partitions those whose finals it gives now; none while its disk hangs
 * @param symptoms why it is not ready, and in a survey also what else it finds wrong
 * @param missing the history that it should hold and does not, in words
 * @param hasItsData false if its disk came back empty or unreadable, and has not been filled again
 */
public record ReplicaStatus(
    int layoutVersion,
    int savedLayoutVersion,
    List<HeldLane> lanes,
    List<Integer> partitions,
    List<Symptom> symptoms,
    List<String> missing,
    boolean hasItsData,
    Holdings holdings) {
  /** A survey carries only so many of each node's reasons. */
  private static final int MAX_REASONS_SENT = 4;

  /**
   * This node's copy of a lane.
   *
   * @param votes whether it has caught up, and votes now: not while the node's disk hangs
   * @param holders the nodes that it takes to vote in the lane; during a change, the old and the
   *     new
   * @param frontierMicros that of the entry {@code committed}
   * @param reachMicros that of its last entry, which may have been saved without its knowing
   */
  public record HeldLane(
      int lane,
      boolean votes,
      boolean leads,
      List<Integer> holders,
      long committed,
      long frontierMicros,
      long reachMicros) {
    public static HeldLane of(Lane lane, boolean nodeIsAtWork) {
      return new HeldLane(
          lane.id(),
          nodeIsAtWork && lane.caughtUp(),
          lane.leads(),
          IntList.of(lane.holders()),
          lane.committed(),
          lane.newest().frontier(),
          lane.reachMicros());
    }

    static HeldLane read(WireReader in) {
      return new HeldLane(
          in.natural(),
          in.bool(),
          in.bool(),
          in.list(WireReader::natural),
          in.varint(),
          in.int64(),
          in.int64());
    }

    void writeTo(WireWriter out) {
      out.varint(lane).bool(votes).bool(leads).list(holders, (to, node) -> to.varint(node));
      out.varint(committed).int64(frontierMicros).int64(reachMicros);
    }
  }

  /** The lanes of which its disk has committed entries. */
  public List<StoredLane> stored() {
    return holdings.lanes().stream().filter(copy -> copy.committed() > 0).toList();
  }

  /** What its disk has of that lane, which may be nothing. */
  public StoredLane copyOf(int lane) {
    return holdings.lanes().stream()
        .filter(copy -> copy.lane() == lane)
        .findFirst()
        .orElseGet(() -> StoredLane.empty(lane, LaneMembership.NONE));
  }

  public boolean has(Symptom.Kind kind) {
    return symptoms.stream().anyMatch(symptom -> symptom.kind() == kind);
  }

  /** Why it is not ready, in words; empty if it is. */
  public List<String> notReady() {
    return symptoms.stream().filter(one -> one.kind().makesUnready()).map(Symptom::text).toList();
  }

  public boolean ready() {
    return notReady().isEmpty();
  }

  /** Whether it is ready, and also has all the history that it should hold. */
  public boolean whole() {
    return ready() && missing.isEmpty();
  }

  WireWriter writeTo(WireWriter out) {
    out.varint(layoutVersion)
        .varint(savedLayoutVersion)
        .list(lanes, (to, copy) -> copy.writeTo(to))
        .list(partitions, (to, partition) -> to.varint(partition))
        .list(someOfEachKind(), (to, symptom) -> symptom.writeTo(to))
        .list(truncated(missing), WireWriter::string)
        .bool(hasItsData);
    return holdings.writeTo(out);
  }

  static ReplicaStatus read(WireReader in) {
    return new ReplicaStatus(
        in.natural(),
        in.natural(),
        in.list(HeldLane::read),
        in.list(WireReader::natural),
        in.list(Symptom::read),
        in.list(WireReader::string),
        in.bool(),
        Holdings.read(in));
  }

  private List<Symptom> someOfEachKind() {
    Map<List<Object>, Integer> counts = new HashMap<>();
    List<Symptom> some = new ArrayList<>();
    for (Symptom one : symptoms) {
      if (counts.merge(List.of(one.kind(), one.subject()), 1, Integer::sum) <= MAX_REASONS_SENT) {
        some.add(one);
      }
    }
    return some;
  }

  private static List<String> truncated(List<String> reasons) {
    if (reasons.size() <= MAX_REASONS_SENT) {
      return reasons;
    }
    List<String> some = new ArrayList<>(reasons.subList(0, MAX_REASONS_SENT - 1));
    some.add("And " + (reasons.size() - some.size()) + " more.");
    return some;
  }
}
