package io.tidemark.recovery.loss;

import io.tidemark.cluster.Layout;
import io.tidemark.host.SavedIdentity;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An operator's word that the cluster is to go on with the disks that are left.
 *
 * @param run tells one run of the command from another, or is 0. A run makes at most one record
 * @param named the nodes whose disks are lost
 * @param absent those of them that do not run. Every other member takes part
 * @param identity the one whose history is to go on, or {@link SavedIdentity#NONE}. See {@link
 *     IdentityChoice}
 */
public record Word(long run, List<Integer> named, List<Integer> absent, int identity) {
  /** It stands where earlier words have their run, and no run has that value. */
  private static final long HAS_IDENTITY = Long.MIN_VALUE;

  /** A command's run has 32 bits. */
  private static final long UPGRADE = 1L << 32;

  /** The bits of a ballot's id, and so of its record's, that are a checksum of the named nodes. */
  private static final long NAMES_MASK = (1 << 24) - 1;

  public Word {
    if (!named.containsAll(absent)) {
      throw new MalformedException("Only a node that was named may be left out.");
    }
  }

  /**
   * Asks for a record that gives up nothing. Like any other it names the windows which need entries
   * that were lost earlier, and which no archive has.
   */
  public static Word ofUpgrade(List<Integer> absent) {
    return new Word(UPGRADE, absent, absent, SavedIdentity.NONE);
  }

  /** Whether the word that made the last record named just those nodes. */
  public static boolean lastNamed(LossRecords records, Collection<Integer> nodes) {
    List<LossRecord> agreed = records.agreed();
    return !agreed.isEmpty()
        && (agreed.get(agreed.size() - 1).id() & NAMES_MASK) == checksumOf(nodes);
  }

  long ballotId(long random) {
    return (random & ~NAMES_MASK) | checksumOf(named);
  }

  private static long checksumOf(Collection<Integer> nodes) {
    byte[] bytes = nodes.stream().sorted().toList().toString().getBytes(StandardCharsets.UTF_8);
    return Checksums.of(bytes, 0, bytes.length) & NAMES_MASK;
  }

  boolean givesUpEntries() {
    return run != UPGRADE;
  }

  static Word read(WireReader in) {
    long first = in.int64();
    int identity = first == HAS_IDENTITY ? in.int32() : SavedIdentity.NONE;
    long run = first == HAS_IDENTITY ? in.int64() : first;
    return new Word(run, in.list(WireReader::natural), in.list(WireReader::natural), identity);
  }

  WireWriter writeTo(WireWriter out) {
    if (identity != SavedIdentity.NONE) {
      out.int64(HAS_IDENTITY).int32(identity);
    }
    return out.int64(run)
        .list(named, (to, node) -> to.varint(node))
        .list(absent, (to, node) -> to.varint(node));
  }

  /** In ascending order. */
  IntStream participants(Layout layout) {
    return IntStream.of(layout.members()).filter(node -> !absent.contains(node));
  }
}
