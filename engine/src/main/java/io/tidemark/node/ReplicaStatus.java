package io.tidemark.node;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What one node holds and computes, and what it still lacks.
 *
 * @param partitions those whose finals it gives now
 * @param notReady why it is not ready, in words; empty if it is
 * @param missing the history that it should hold and does not, in words
 * @param hasItsData false if its disk came back empty or unreadable, and has not been filled again
 * @param stored the lanes of which its disk has something
 */
public record ReplicaStatus(
    int layoutVersion,
    List<HeldLane> lanes,
    List<Integer> partitions,
    List<String> notReady,
    List<String> missing,
    boolean hasItsData,
    List<StoredLane> stored) {
  /** A survey carries only so many of each node's reasons. */
  private static final int MAX_REASONS_SENT = 4;

  /** This node's copy of a lane, and the nodes that it takes to be the lane's holders. */
  public record HeldLane(int lane, boolean votes, List<Integer> holders) {}

  public boolean ready() {
    return notReady.isEmpty();
  }

  /** Whether it is ready, and also has all the history that it should hold. */
  public boolean whole() {
    return ready() && missing.isEmpty();
  }

  WireWriter writeTo(WireWriter out) {
    return out.varint(layoutVersion)
        .list(
            lanes, (to, copy) -> writeNumbers(to.varint(copy.lane).bool(copy.votes), copy.holders))
        .list(partitions, (to, partition) -> to.varint(partition))
        .list(truncated(notReady), WireWriter::string)
        .list(truncated(missing), WireWriter::string)
        .bool(hasItsData)
        .list(stored, (to, lane) -> lane.writeTo(to));
  }

  static ReplicaStatus read(WireReader in) {
    return new ReplicaStatus(
        in.natural(),
        in.list(copy -> new HeldLane(copy.natural(), copy.bool(), copy.list(WireReader::natural))),
        in.list(WireReader::natural),
        in.list(WireReader::string),
        in.list(WireReader::string),
        in.bool(),
        in.list(StoredLane::read));
  }

  private static WireWriter writeNumbers(WireWriter out, List<Integer> numbers) {
    return out.list(numbers, (to, number) -> to.varint(number));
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
