package io.tidemark.lane.fenced;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * All that a holder ever says about itself: its greeting, vote, acknowledgement and accusation.
 *
 * @param term it has fenced off all earlier terms, on its disk
 * @param floor how far its log may have reached before it last started
 * @param synced how much of that term's leader's log it has on its disk
 * @param received how much of it has arrived
 * @param resumeAt after a salvage, the frontier that the lane must go on from; else 0
 */
record Report(
    long term, int flags, Position end, Position floor, long synced, long received, long resumeAt) {
  /** It has been through {@link Admission} since it started, and takes part. */
  static final int VOTES = 1;

  /** It has no leader in this term, and expects none. */
  static final int ADRIFT = 2;

  /** Its disk has never held the whole lane. */
  static final int BLANK = 4;

  /** The last entries that came did not fit: it needs all after {@code received}. */
  static final int GAP = 8;

  static final int DISK_FULL = 16;

  /** An operator has marked its copy as the one to go on from. */
  static final int SALVAGED = 32;

  /** A majority answers it without much delay. */
  static final int PROMPT = 64;

  /** It does not know the time, so as leader it could not move the frontier. */
  static final int TIMELESS = 128;

  /** It has given the receiver its {@link Pledge}. */
  static final int PLEDGED = 256;

  /** It has given the receiver no pledge, or wants it back. */
  static final int FREE = 512;

  /** It holds the receiver's pledge. */
  static final int VOUCHES = 1024;

  /** Flags that can wait for the next report that is sent anyway. */
  private static final int QUIET = GAP | PROMPT | TIMELESS;

  static Report read(Reader in) {
    return new Report(
        Position.natural(in),
        in.natural(),
        Position.read(in),
        Position.read(in),
        Position.natural(in),
        Position.natural(in),
        Position.natural(in));
  }

  Writer writeTo(Writer out) {
    out.varint(term).varint(flags);
    end.writeTo(out);
    floor.writeTo(out);
    return out.varint(synced).varint(received).varint(resumeAt);
  }

  Report with(int more) {
    return new Report(term, flags | more, end, floor, synced, received, resumeAt);
  }

  /** The same, without its vote and its acknowledgement. */
  Report muted() {
    return new Report(term, flags & ~(VOTES | ADRIFT), end, floor, 0, received, resumeAt);
  }

  boolean is(int flag) {
    return (flags & flag) != 0;
  }

  /** Whether a log that ends there has all that this holder may ever have acknowledged. */
  boolean backs(Position candidate) {
    return is(VOTES) && candidate.covers(end) && candidate.covers(floor);
  }

  /** Whether it differs in something that every holder should hear at once. */
  boolean isNewsAfter(Report earlier) {
    return earlier == null || term != earlier.term || (flags | QUIET) != (earlier.flags | QUIET);
  }
}
