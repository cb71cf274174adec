package io.tidemark.lane.store;

import io.tidemark.host.Network;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What stands before each record's body in a segment. The header's checksum covers its place as
 * well, so it is valid nowhere else.
 *
 * @param salt the {@link JournalSalt}, which is in its checksum too
 * @param committed the lane's committed number when the record was made
 * @param intoBatch bytes since the start of its write. All before those had been synced
 */
public record RecordHeader(
    long segment,
    long offset,
    int salt,
    Type type,
    int lane,
    long number,
    long term,
    long committed,
    int intoBatch,
    int lengthBytes,
    int bodyChecksum) {

  public static final int BYTES = 46;

  private static final int VERSION = Format.JOURNAL.version();

  /** The order is part of the format. */
  enum Type {
    /** The body is entry {@code number}, which was appended in {@code term}. */
    ENTRY,
    /** Entries after {@code number} are void. */
    TRUNCATE,
    /**
     * The lane goes on after the committed entry {@code number} of {@code term}. The body is its
     * {@link SkipPoint}, and then the number from which all terms are known.
     */
    SKIP,
    /** In {@code term}, this node voted for node {@code number}. */
    VOTE,
    /** The body is the lane's membership. Set-aside logs that end below {@code term} are void. */
    MEMBERSHIP,
    /** Carries only the committed number. */
    MARK,
    /** The records before this one restate every lane, so no earlier segment is needed. */
    CHECKPOINT,
    /**
     * Only in a copy that is set aside: the log had ended with entry {@code number} of {@code
     * term}.
     */
    END,
    /** The node whose number is {@code term} has synced the committed entry {@code number}. */
    SYNCED_BY_PEER,
    /** Another holder has said that the old {@code term} is committed up to {@code number}. */
    TERM_END
  }

  private static final Type[] TYPES = Type.values();

  /** The header that belongs at that place, or null if these bytes are none. */
  static @Nullable RecordHeader parse(byte[] bytes, int at, long segment, long offset, int salt) {
    if (bytes.length - at < BYTES || bytes[at] != VERSION) {
      return null;
    }
    WireReader in = new WireReader(bytes, at + 1, BYTES - 1);
    int type = in.int8();
    if (type >= TYPES.length) {
      return null;
    }
    RecordHeader header =
        new RecordHeader(
            segment,
            offset,
            salt,
            TYPES[type],
            in.int32(),
            in.int64(),
            in.int64(),
            in.int64(),
            in.int32(),
            in.int32(),
            in.int32());
    return in.int32() == (unsalted(bytes, at, segment, offset) ^ salt) && header.isPossible()
        ? header
        : null;
  }

  /** The only salt with which those bytes can be the first header of that segment. */
  static int saltOfFirst(byte[] bytes, long segment) {
    return new WireReader(bytes, BYTES - 4, 4).int32() ^ unsalted(bytes, 0, segment, 0);
  }

  private boolean isPossible() {
    return lane >= 0
        && isCount(term)
        && isCount(committed)
        && (isCount(number) || type == Type.VOTE)
        && intoBatch >= 0
        && lengthBytes >= (type == Type.ENTRY ? LaneEntry.HEADER_BYTES : 0)
        && lengthBytes <= Network.MAX_MESSAGE_BYTES;
  }

  private static boolean isCount(long value) {
    return value >= 0 && value < Micros.NEVER;
  }

  WireWriter writeTo(WireWriter out) {
    int start = out.size();
    out.int8(VERSION).int8(type.ordinal()).int32(lane).int64(number).int64(term).int64(committed);
    out.int32(intoBatch).int32(lengthBytes).int32(bodyChecksum);
    return out.int32(unsalted(out.array(), start, segment, offset) ^ salt);
  }

  boolean describes(byte[] body) {
    return body.length == lengthBytes && Checksums.of(body, 0, lengthBytes) == bodyChecksum;
  }

  long end() {
    return offset + BYTES + lengthBytes;
  }

  long batchStart() {
    return offset - intoBatch;
  }

  private static int unsalted(byte[] bytes, int at, long segment, long offset) {
    return Checksums.of(bytes, at, BYTES - 4)
        ^ Long.hashCode((segment << 32 ^ offset) * 0x9E3779B97F4A7C15L);
  }
}
