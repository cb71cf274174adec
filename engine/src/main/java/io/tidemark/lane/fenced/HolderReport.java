package io.tidemark.lane.fenced;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * All that a holder ever says about itself: its greeting, vote, acknowledgement and accusation.
 *
 * @param term it has fenced off all earlier terms, on its disk
 * @param floor how far its log may have reached before it last started
 * @param synced how much of that term's leader's log it has on its disk
 * @param received how much of it has arrived
 * @param installed the version of the configuration on its disk, if that term's leader made it;
 *     else 0
 */
record HolderReport(
    long term,
    int flags,
    LogPosition end,
    LogPosition floor,
    long synced,
    long received,
    long installed) {
  /** It has been through {@link VoterRecovery} since it started, and takes part. */
  static final int VOTES = 1;

  /** It has no leader in this term, and expects none. */
  static final int LEADERLESS = 2;

  /** Its disk has never held the whole lane. */
  static final int BLANK = 4;

  /** The last entries that came did not fit: it needs all after {@code received}. */
  static final int GAP = 8;

  static final int DISK_FULL = 16;

  /** Its process is about to stop, so no lane should be handed to it. */
  static final int STOPPING = 32;

  /** A majority answers it without much delay. */
  static final int RESPONSIVE = 64;

  /** It does not know the time, so as leader it could not move the frontier. */
  static final int NO_TRUSTED_TIME = 128;

  /** It is in its slow start, and would rather not yet take a seat or the lead from another. */
  static final int DEFERS = 256;

  /** Its floor is the end of what it has set aside itself, and not taken from another's report. */
  static final int SET_ASIDE = 512;

  /** Relays read from it, so it wants {@link SyncNotices} at every step. */
  static final int FEEDS = 1024;

  /** Its disk has no room for entries that were committed without it, so it skips them all. */
  static final int OUT_OF_ROOM = 2048;

  /** Flags that can wait for the next report that is sent anyway. */
  private static final int QUIET = GAP | RESPONSIVE | NO_TRUSTED_TIME | DEFERS;

  /** Stands for the report of a node that has sent none. It has no flag, and no log's term. */
  static final HolderReport NONE =
      new HolderReport(-1, 0, LogPosition.START, LogPosition.START, 0, 0, 0);

  static HolderReport read(WireReader in) {
    return new HolderReport(
        Terms.read(in),
        in.natural(),
        LogPosition.read(in),
        LogPosition.read(in),
        LogPosition.natural(in),
        LogPosition.natural(in),
        LogPosition.natural(in));
  }

  WireWriter writeTo(WireWriter out) {
    Terms.write(out, term).varint(flags);
    end.writeTo(out);
    floor.writeTo(out);
    return out.varint(synced).varint(received).varint(installed);
  }

  /** Whether it has that flag, or any of several. */
  boolean is(int flag) {
    return (flags & flag) != 0;
  }

  SyncNotice notice() {
    return new SyncNotice(term, installed, synced);
  }

  boolean isCaughtUp() {
    return is(VOTES) && !is(BLANK) && floor.equals(LogPosition.START);
  }

  /** Whether a log that ends there has all that this holder may ever have acknowledged. */
  boolean backs(LogPosition candidate) {
    return is(VOTES) && candidate.covers(end) && candidate.covers(floor);
  }

  /** Whether it differs in something that every holder should hear at once. */
  boolean isNewsAfter(HolderReport earlier) {
    return term != earlier.term || (flags | QUIET) != (earlier.flags | QUIET);
  }
}
