package io.tidemark.lane.store;

import io.tidemark.host.Network;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * What stands before each record in a segment. Only entries have a body. The header's checksum
 * covers its place as well, so it is valid nowhere else.
 *
 * @param committed the lane's committed mark when the record was made
 * @param intoBatch bytes since the start of its write. All before those had been synced
 */
record RecordHeader(
    long segment,
    long offset,
    Type type,
    int lane,
    long number,
    long term,
    long frontier,
    long reachMicros,
    long committed,
    int intoBatch,
    int lengthBytes,
    int bodyChecksum) {

  static final int VERSION = 1;
  static final int BYTES = 62;

  /** The order is part of the format. */
  enum Type {
    ENTRY,
    /** Entries after {@code number} are void. */
    TRUNCATE,
    /** The lane goes on after the committed entry {@code number}, and has a gap up to there. */
    SKIP,
    /** Entries up to {@code number} have expired. Later ones that had been removed are a gap. */
    REMOVE,
    /** In {@code term}, this node voted for node {@code number}. */
    VOTE,
    /** Carries only the committed mark. */
    MARK,
    /** Closes a segment. */
    END,
    /** A piece of the lane's {@link SavedLaneState}. */
    STATE
  }

  private static final Type[] TYPES = Type.values();

  /** The header that belongs at that place, or null if these bytes are none. */
  static RecordHeader parse(byte[] bytes, int at, long segment, long offset) {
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
            TYPES[type],
            in.int32(),
            in.int64(),
            in.int64(),
            in.int64(),
            in.int64(),
            in.int64(),
            in.int32(),
            in.int32(),
            in.int32());
    return in.int32() == header.seal(bytes, at) && header.isPossible() ? header : null;
  }

  private boolean isPossible() {
    return isCount(offset)
        && isCount(term)
        && isCount(committed)
        && (isCount(number) || type == Type.VOTE)
        && intoBatch >= 0
        && lengthBytes >= (type == Type.ENTRY ? LaneEntry.HEADER_BYTES : 0)
        && lengthBytes <= Network.MAX_MESSAGE_BYTES;
  }

  private static boolean isCount(long value) {
    return value >= 0 && value <= Micros.NEVER;
  }

  WireWriter writeTo(WireWriter out) {
    int start = out.size();
    out.int8(VERSION).int8(type.ordinal()).int32(lane).int64(number).int64(term);
    out.int64(frontier).int64(reachMicros).int64(committed);
    out.int32(intoBatch).int32(lengthBytes).int32(bodyChecksum);
    return out.int32(seal(out.array(), start));
  }

  /** The record of a gap that ends with this record's entry. It is in no file. */
  RecordHeader asSkipIn(long segment) {
    return new RecordHeader(
        segment, 0, Type.SKIP, lane, number, term, frontier, reachMicros, committed, 0, 0, 0);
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

  /** Whether both are entries of one run: the same term, in the same segment. */
  boolean sharesRunWith(RecordHeader other) {
    return type == Type.ENTRY
        && other.type == Type.ENTRY
        && segment == other.segment
        && term == other.term;
  }

  private int seal(byte[] bytes, int at) {
    return Checksums.of(bytes, at, BYTES - 4)
        ^ Long.hashCode((segment << 32 ^ offset) * 0x9E3779B97F4A7C15L);
  }
}
