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
 * A node's record of the accepted changes. The older ones lie in parts, {@code members/changes-N},
 * which never change. The file {@code members/layout} names those, and has the newest changes. A
 * record that is old or missing says how far it is complete, and peers or the lanes have the rest.
 *
 * @param knownBeforeMicros {@code layout} has every accepted change that is earlier than this
 * @param keyUses the same for the {@link OperationKeys} that have not expired
 * @param parts the changes in each part
 * @param isBeingRebuilt whether an earlier record was lost, which may have had later changes
 */
public record SavedChanges(
    Layout layout,
    long knownBeforeMicros,
    List<Proposal> keyUses,
    List<List<Proposal>> parts,
    boolean isBeingRebuilt) {
  private static final Logger LOG = LoggerFactory.getLogger(SavedChanges.class);

  static final StateFile<Head> FILE =
      new StateFile<>("members/layout", Format.LAYOUT_FILE, Head::read, Head::writeTo);

  /**
   * @param inParts the changes that the parts have between them
   */
  record Head(
      Cluster founding,
      List<Proposal> newest,
      long knownBeforeMicros,
      List<Proposal> keyUses,
      int parts,
      ChangeHistory.Prefix inParts,
      boolean isBeingRebuilt) {
    /** Of a record without parts or keys. */
    static Head of(Layout layout, long knownBeforeMicros) {
      return new Head(
          layout.founding(),
          layout.history(),
          knownBeforeMicros,
          List.of(),
          0,
          ChangeHistory.Prefix.NONE,
          false);
    }

    /** That of its layout. */
    int version() {
      return inParts.size() + newest.size();
    }

    private static Head read(WireReader in, int format) {
      return new Head(
          ClusterCodec.read(in, format > 8),
          in.list(Proposal::read),
          Micros.read(in),
          format > 9 ? in.list(Proposal::read) : List.of(),
          format > 10 ? in.natural() : 0,
          format > 10 ? ChangeHistory.Prefix.read(in) : ChangeHistory.Prefix.NONE,
          format > 10 && in.bool());
    }

    private void writeTo(WireWriter out) {
      ClusterCodec.write(out, founding, founding.settings().toMap())
          .list(newest, (to, one) -> one.writeTo(to))
          .int64(knownBeforeMicros)
          .list(keyUses, (to, one) -> one.writeTo(to));
      inParts.writeTo(out.varint(parts)).bool(isBeingRebuilt);
    }
  }

  static StateFile<List<Proposal>> part(int number) {
    return new StateFile<>(
        "members/changes-" + number,
        Format.LAYOUT_FILE,
        (WireReader in) -> in.list(Proposal::read),
        (changes, out) -> out.list(changes, (to, one) -> one.writeTo(to)));
  }

  /** Blocks. Whether any of its files is there, sound or not. */
  static boolean hasTraceOn(Disk disk) throws IOException {
    return !disk.list("members").isEmpty();
  }

  /** Blocks. Empty if any of its files is missing or damaged. */
  public static Optional<SavedChanges> read(Disk disk) throws IOException {
    Head head = FILE.read(disk).orElse(null);
    if (head == null) {
      return Optional.empty();
    }
    try {
      List<List<Proposal>> parts = new ArrayList<>();
      ChangeHistory history = ChangeHistory.EMPTY;
      while (parts.size() < head.parts) {
        StateFile<List<Proposal>> file = part(parts.size());
        parts.add(
            file.read(disk)
                .orElseThrow(() -> new MalformedException("It needs " + file.path() + ".")));
        history = history.followedBy(parts.get(parts.size() - 1));
      }
      if (!history.whole().equals(head.inParts)) {
        throw new MalformedException("Its parts have other changes than it names.");
      }
      Layout layout = new Layout(head.founding).upTo(history.followedBy(head.newest));
      return Optional.of(
          new SavedChanges(
              layout, head.knownBeforeMicros, head.keyUses, parts, head.isBeingRebuilt));
    } catch (MalformedException | IllegalArgumentException e) {
      LOG.warn("The file {} is of no use, and counts as missing. {}", FILE.path(), e.getMessage());
      return Optional.empty();
    }
  }
}
