package io.tidemark.lane.fenced;

import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A stretch of the leader's log, perhaps empty.
 *
 * @param synced how much of its log the leader has on its own disk
 * @param installed as {@link HolderReport#installed}
 * @param version that of the leader's configuration, which may not be on its disk yet
 * @param syncWithinMicros how long the follower may put off its write
 * @param after the entry before the first
 * @param skipTo present if the receiver may skip all up to {@code after}
 */
record AppendEntries(
    long term,
    long committed,
    long synced,
    long installed,
    long version,
    long syncWithinMicros,
    LogPosition after,
    Optional<SkipPoint> skipTo,
    long[] terms,
    List<LaneEntry> entries) {
  /** Another lane's sync usually comes within this time. Provisional results wait for it. */
  static final int MAX_SYNC_WAIT_MICROS = (int) (2 * FrontierSteps.SLOT_MICROS / 3);

  private static final int MIN_VIEW_BYTES = 2 << 10;

  static AppendEntries read(WireReader in) {
    long term = Terms.read(in);
    long committed = LogPosition.natural(in);
    long synced = LogPosition.natural(in);
    long installed = LogPosition.natural(in);
    long version = LogPosition.natural(in);
    long syncWithinMicros = in.below(MAX_SYNC_WAIT_MICROS + 1);
    LogPosition after = LogPosition.read(in);
    Optional<SkipPoint> skipTo = in.bool() ? Optional.of(SkipPoint.read(in)) : Optional.empty();
    if (skipTo.filter(point -> point.number() != after.number()).isPresent()) {
      throw new MalformedException("A skip does not end at entry " + after.number() + ".");
    }
    long[] terms = new long[in.count()];
    List<LaneEntry> entries = new ArrayList<>();
    for (int i = 0; i < terms.length; i++) {
      terms[i] = Terms.read(in);
      entries.add(entry(in));
    }
    return new AppendEntries(
        term,
        committed,
        synced,
        installed,
        version,
        syncWithinMicros,
        after,
        skipTo,
        terms,
        entries);
  }

  /** The message that begins with {@code out}. It shares the entries' bytes. */
  Slices toMessage(WireWriter out) {
    Terms.write(out, term).varint(committed).varint(synced).varint(installed).varint(version);
    after.writeTo(out.varint(syncWithinMicros));
    out.bool(skipTo.isPresent());
    skipTo.ifPresent(point -> point.writeTo(out));
    out.varint(terms.length);
    Slices message = Slices.of(out);
    for (int i = 0; i < terms.length; i++) {
      Slices entry = entries.get(i).slices();
      message.add(Terms.write(new WireWriter(20), terms[i]).varint(entry.sizeBytes())).add(entry);
    }
    return message;
  }

  SyncNotice notice() {
    return new SyncNotice(term, installed, synced);
  }

  /** Says that no entry so far was appended under a later configuration than the one named. */
  SyncNotice extent() {
    return new SyncNotice(term, version, after.number() + entries.size());
  }

  int entryBytes() {
    int bytes = 0;
    for (LaneEntry entry : entries) {
      bytes += entry.sizeBytes();
    }
    return bytes;
  }

  private static LaneEntry entry(WireReader in) {
    int length = in.count();
    if (length < LaneEntry.HEADER_BYTES) {
      throw new MalformedException("An entry has only " + length + " bytes.");
    }
    var entry = new LaneEntry(in.array(), in.skip(length), length);
    // A small one would keep a message of several times its size in memory.
    return length < MIN_VIEW_BYTES ? new LaneEntry(entry.bytes()) : entry;
  }
}
