package io.tidemark.cluster;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * A cluster's accepted changes, in order. It is immutable, and adding a change or naming a {@link
 * Prefix} costs about the same however many came before.
 */
public final class ChangeHistory extends AbstractList<Proposal> {
  public static final ChangeHistory EMPTY =
      new ChangeHistory(TreePVector.empty(), TreePVector.singleton(0));

  /** Names the first so many changes of a history. Their ids are random. */
  public record Prefix(int size, int digest) {
    public static final Prefix NONE = new Prefix(0, 0);

    public static Prefix read(WireReader in) {
      return new Prefix(in.natural(), in.int32());
    }

    public WireWriter writeTo(WireWriter out) {
      return out.varint(size).int32(digest);
    }
  }

  private final PVector<Proposal> changes;

  /** That of each prefix, by its size. */
  private final PVector<Integer> digests;

  private ChangeHistory(PVector<Proposal> changes, PVector<Integer> digests) {
    this.changes = changes;
    this.digests = digests;
  }

  /** It takes no time for a list that this class has made. */
  public static ChangeHistory of(List<Proposal> changes) {
    return changes instanceof ChangeHistory history ? history : EMPTY.followedBy(changes);
  }

  public ChangeHistory followedBy(List<Proposal> later) {
    PVector<Integer> longer = digests;
    int digest = whole().digest;
    for (Proposal one : later) {
      // A client that may not read has the same changes without their views.
      int views =
          one.change() instanceof MemberChange.Define define
              ? define.views().size() + define.dropped().size()
              : 0;
      digest = 31 * digest + Long.hashCode(one.id() ^ one.timeMicros()) + views;
      longer = longer.plus(digest);
    }
    return new ChangeHistory(changes.plusAll(later), longer);
  }

  public Prefix whole() {
    return prefix(size());
  }

  public Prefix prefix(int size) {
    return new Prefix(size, digests.get(size));
  }

  public boolean startsWith(Prefix prefix) {
    return prefix.size <= size() && prefix(prefix.size).equals(prefix);
  }

  /** How many changes two lists have in common at their start. */
  @SuppressWarnings("ReferenceEquality") // It only saves the comparison.
  static int sharedSize(List<Proposal> one, List<Proposal> other) {
    if (one == other) {
      return one.size();
    }
    int shared = 0;
    Iterator<Proposal> others = other.iterator();
    for (Proposal change : one) {
      if (!others.hasNext() || !change.equals(others.next())) {
        break;
      }
      shared++;
    }
    return shared;
  }

  @Override
  public Proposal get(int index) {
    return changes.get(index);
  }

  @Override
  public int size() {
    return changes.size();
  }

  @Override
  public Iterator<Proposal> iterator() {
    return changes.iterator();
  }

  @Override
  public Spliterator<Proposal> spliterator() {
    return changes.spliterator();
  }
}
