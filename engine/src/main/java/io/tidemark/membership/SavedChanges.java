package io.tidemark.membership;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterCodec;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Disk;
import io.tidemark.host.StateFile;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's record of the accepted changes, as a chain of parts. The first lies in the head, {@code
 * members/layout}, and the others are {@code members/changes-N}. Only the last one grows.
 *
 * <p>Each part says how far the chain up to it is complete. So the files that the folder had at any
 * moment are a record as of then or later, whenever each is read, as they are by a backup. Peers or
 * the lanes have the rest.
 *
 * @param knownBeforeMicros {@code layout} has every accepted change that is earlier than this
 * @param keyUses the same for the {@link OperationKeys} that have not expired
 * @param fullParts those that will not change again
 * @param isBeingRebuilt whether an earlier record was lost, which may have had later changes
 */
public record SavedChanges(
    Layout layout,
    long knownBeforeMicros,
    List<Proposal> keyUses,
    List<Part> fullParts,
    boolean isBeingRebuilt) {
  private static final Logger LOG = LoggerFactory.getLogger(SavedChanges.class);

  static final StateFile<Head> FILE =
      new StateFile<>("members/layout", Format.LAYOUT_FILE, Head::read, Head::writeTo);

  /**
   * @param before the changes of all earlier parts
   * @param knownBeforeMicros no later part has a change that is earlier than this
   */
  record Part(ChangeHistory.Prefix before, List<Proposal> changes, long knownBeforeMicros) {
    private static Part read(WireReader in) {
      return new Part(ChangeHistory.Prefix.read(in), in.list(Proposal::read), Micros.read(in));
    }

    private void writeTo(WireWriter out) {
      before.writeTo(out).list(changes, (to, one) -> one.writeTo(to)).int64(knownBeforeMicros);
    }
  }

  /**
   * @param whole the changes of all parts. Any further ones were written for a later head
   */
  record Head(
      Cluster founding,
      Part first,
      List<Proposal> keyUses,
      ChangeHistory.Prefix whole,
      long knownBeforeMicros,
      boolean isBeingRebuilt) {
    /** Of a record without further parts or keys. */
    static Head of(Layout layout, long knownBeforeMicros) {
      var all = new Part(ChangeHistory.Prefix.NONE, layout.history(), knownBeforeMicros);
      return new Head(
          layout.founding(), all, List.of(), layout.history().whole(), knownBeforeMicros, false);
    }

    private static Head read(WireReader in, int format) {
      Cluster founding = ClusterCodec.read(in, format > 8);
      var first = new Part(ChangeHistory.Prefix.NONE, in.list(Proposal::read), Micros.read(in));
      List<Proposal> keyUses = format > 9 ? in.list(Proposal::read) : List.of();
      if (format > 10) {
        return new Head(
            founding, first, keyUses, ChangeHistory.Prefix.read(in), Micros.read(in), in.bool());
      }
      ChangeHistory.Prefix whole = ChangeHistory.EMPTY.followedBy(first.changes).whole();
      return new Head(founding, first, keyUses, whole, first.knownBeforeMicros, false);
    }

    private void writeTo(WireWriter out) {
      ClusterCodec.write(out, founding, founding.settings().toMap())
          .list(first.changes, (to, one) -> one.writeTo(to))
          .int64(first.knownBeforeMicros)
          .list(keyUses, (to, one) -> one.writeTo(to));
      whole.writeTo(out).int64(knownBeforeMicros).bool(isBeingRebuilt);
    }
  }

  /** From number 1 on. */
  static StateFile<Part> part(int number) {
    return new StateFile<>(
        "members/changes-" + number, Format.LAYOUT_FILE, Part::read, Part::writeTo);
  }

  /** Blocks. Whether any of its files is there, sound or not. */
  static boolean hasTraceOn(Disk disk) throws IOException {
    return !disk.list("members").isEmpty();
  }

  /** Blocks. Empty if the head is missing or damaged. It ends before any other part that is. */
  public static Optional<SavedChanges> read(Disk disk) throws IOException {
    Head head = FILE.read(disk).orElse(null);
    if (head == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(readChain(disk, head));
    } catch (MalformedException | IllegalArgumentException e) {
      LOG.warn("The file {} is of no use, and counts as missing. {}", FILE.path(), e.getMessage());
      return Optional.empty();
    }
  }

  private static SavedChanges readChain(Disk disk, Head head) throws IOException {
    var founded = new Layout(head.founding);
    List<Part> full = new ArrayList<>();
    Part last = head.first;
    ChangeHistory history = ChangeHistory.EMPTY.followedBy(last.changes);
    while (history.size() < head.whole.size()) {
      Part next = part(full.size() + 1).read(disk).orElse(null);
      if (next == null || !next.before.equals(history.whole())) {
        LOG.warn(
            "This folder has only the first {} of the {} changes that {} names.",
            history.size(),
            head.whole.size(),
            FILE.path());
        long knownBeforeMicros = Math.min(last.knownBeforeMicros, head.knownBeforeMicros);
        return new SavedChanges(founded.upTo(history), knownBeforeMicros, head.keyUses, full, true);
      }
      full.add(last);
      last = next;
      history = history.followedBy(last.changes);
    }
    if (!history.startsWith(head.whole)) {
      throw new MalformedException("Its parts have other changes than it names.");
    }
    return new SavedChanges(
        founded.upTo(history.subList(0, head.whole.size())),
        head.knownBeforeMicros,
        head.keyUses,
        full,
        head.isBeingRebuilt);
  }
}
