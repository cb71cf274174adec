package io.tidemark.node;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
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
public record Copies(
    int layoutVersion,
    List<LaneCopy> lanes,
    List<Integer> partitions,
    List<String> notReady,
    List<String> missing,
    boolean hasItsData,
    List<StoredLane> stored) {
  /** A survey carries only so many of each node's reasons. */
  private static final int MOST_REASONS_SENT = 4;

  /** This node's copy of a lane, and the nodes that it takes to be the lane's holders. */
  public record LaneCopy(int lane, boolean votes, List<Integer> holders) {}

  public boolean ready() {
    return notReady.isEmpty();
  }

  /** Whether it is ready, and also has all the history that it should hold. */
  public boolean whole() {
    return ready() && missing.isEmpty();
  }

  Writer writeTo(Writer out) {
    return out.varint(layoutVersion)
        .list(
            lanes, (to, copy) -> writeNumbers(to.varint(copy.lane).bool(copy.votes), copy.holders))
        .list(partitions, (to, partition) -> to.varint(partition))
        .list(abridged(notReady), Writer::string)
        .list(abridged(missing), Writer::string)
        .bool(hasItsData)
        .list(stored, (to, lane) -> lane.writeTo(to));
  }

  static Copies read(Reader in) {
    return new Copies(
        in.natural(),
        in.list(copy -> new LaneCopy(copy.natural(), copy.bool(), copy.list(Reader::natural))),
        in.list(Reader::natural),
        in.list(Reader::string),
        in.list(Reader::string),
        in.bool(),
        in.list(StoredLane::read));
  }

  private static Writer writeNumbers(Writer out, List<Integer> numbers) {
    return out.list(numbers, (to, number) -> to.varint(number));
  }

  private static List<String> abridged(List<String> reasons) {
    if (reasons.size() <= MOST_REASONS_SENT) {
      return reasons;
    }
    List<String> some = new ArrayList<>(reasons.subList(0, MOST_REASONS_SENT - 1));
    some.add("And " + (reasons.size() - some.size()) + " more.");
    return some;
  }
}
