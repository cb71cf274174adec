package io.tidemark.batch;

import io.tidemark.cluster.PartitionRange;
import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;

/**
 * Reads what {@link BlockWriter} wrote. It trusts no count, length, index or time, and fails by
 * {@link MalformedException}, after which the columns are as they were. One thread at a time may
 * use an instance.
 */
public final class BlockReader {
  private static final PartitionRange ONLY = new PartitionRange(0, 1);

  private static final PartitionRange NONE = new PartitionRange(0, 0);

  /** For callers that do not want them. */
  private final BlockKeys ownKeys = new BlockKeys();

  /** Of the block's rows and its authorizations: how many precede the wanted ones. */
  private int rowsBefore;

  private int authorizationsBefore;
  private int wantedRows;

  /** What it keeps from one block to the next. */
  public long memoryBytes() {
    return ownKeys.memoryBytes();
  }

  /** Adds the next block, which has one partition's events, to the columns. */
  public void read(WireReader in, EventColumns into) {
    read(in, ONLY, ONLY, into);
  }

  /**
   * The same, and it goes on with the list of those columns' keys. After a failure that list is of
   * no use.
   */
  public void read(WireReader in, EventColumns into, BlockKeys keys) {
    keys.listRest(into);
    read(in, ONLY, ONLY, into, keys);
  }

  /**
   * Steps over the next block, which has one partition's events, and returns their number. The
   * columns are only room to work in, and are left empty.
   */
  public int skip(WireReader in, EventColumns room) {
    int start = in.position();
    int events = in.below(BlockWriter.MAX_EVENTS + 1);
    room.clear();
    read(in.at(start), ONLY, NONE, room);
    return events;
  }

  /**
   * The lowest {@code earliest} in one partition's batch, or {@code NEVER}. It reads no further
   * than the first block with one before {@code enoughMicros}, and then returns that.
   */
  public long firstStart(SavedBatch batch, long enoughMicros) {
    long first = Micros.NEVER;
    EventColumns room = null;
    for (WireReader in = batch.blocks(); in.remaining() > 0; ) {
      int start = in.position();
      int stamps = in.below(in.below(in.below(BlockWriter.MAX_EVENTS + 1) + 1) + 1);
      in.varint();
      IntColumn earliest = IntColumn.read(in, stamps);
      for (int stamp = 0; stamp < stamps; stamp++) {
        first = Math.min(first, earliest.get(stamp));
      }
      if (first < enoughMicros) {
        break;
      }
      room = room == null ? new EventColumns() : room;
      skip(in.at(start), room);
    }
    return first;
  }

  /** Adds the events of the wanted partitions, from the next block of a section. */
  public void read(
      WireReader in, PartitionRange section, PartitionRange wanted, EventColumns into) {
    ownKeys.clear();
    read(in, section, wanted, into, ownKeys);
  }

  private void read(
      WireReader in,
      PartitionRange section,
      PartitionRange wanted,
      EventColumns into,
      BlockKeys keys) {
    try {
      readBlock(in, section, wanted, into, keys);
    } finally {
      // Drops any names that were added without their rows.
      into.truncate(into.count());
    }
  }

  private void readBlock(
      WireReader in,
      PartitionRange section,
      PartitionRange wanted,
      EventColumns into,
      BlockKeys keys) {
    int events = in.below(Math.min(BlockWriter.MAX_EVENTS, in.remaining()) + 1);
    int runs = in.below(events + 1);
    int stamps = in.below(runs + 1);
    int has =
        in.below(
            (BlockWriter.HAS_DEVICES | BlockWriter.HAS_FIELDS | BlockWriter.HAS_KEY_NUMBERS) + 1);
    Runs table =
        new Runs(
            IntColumn.read(in, stamps),
            IntColumn.read(in, stamps),
            IntColumn.read(in, runs),
            IntColumn.read(in, runs),
            IntColumn.read(in, runs),
            stamps,
            runs);
    into.reserve(events);
    int authorizations = readRuns(table, events, section, wanted, into);
    readAmounts(IntColumn.read(in, authorizations), into);

    int from = rowsBefore;
    int to = from + wantedRows;
    if ((has & BlockWriter.HAS_KEY_NUMBERS) != 0) {
      int first = keys.names().count();
      keys.names().read(in, in.below(events + 1), 1, Event.MAX_KEY_BYTES);
      int end = keys.addNumbers(IntColumn.read(in, events), from, to, first);
      into.keys().addNumbered(keys.names(), keys.numbers(), end - wantedRows, end);
    } else {
      into.keys().read(in, events, 1, Event.MAX_KEY_BYTES, from, to);
    }
    into.ids().read(in, events, 2, IdSpelling.MAX_BYTES, from, to);
    if ((has & BlockWriter.HAS_DEVICES) != 0) {
      into.devices().read(in, events, 0, Event.MAX_KEY_BYTES, from, to);
    }
    if ((has & BlockWriter.HAS_FIELDS) != 0) {
      into.fields().read(in, events, 0, AddedFields.MAX_BYTES, from, to);
    }
    IdSpelling.requireForms(into.ids(), into.count());
    into.endRows(wantedRows);
  }

  /** The table of stamps, and the runs that point into it. */
  private record Runs(
      IntColumn earliest,
      IntColumn widths,
      IntColumn sides,
      IntColumn stamps,
      IntColumn events,
      int stampCount,
      int count) {}

  /** Fills in the stamps and sides, and returns the number of the block's authorizations. */
  private int readRuns(
      Runs runs, int events, PartitionRange section, PartitionRange wanted, EventColumns into) {
    int firstSide = 2 * section.first();
    int lastSide = 2 * (section.end() - section.first()) - 1;
    int left = events;
    int authorizations = 0;
    rowsBefore = 0;
    authorizationsBefore = 0;
    wantedRows = 0;
    for (int run = 0, side = 0; run < runs.count(); run++) {
      side = runs.sides().getWithin(run, side, lastSide);
      int length = runs.events().getWithin(run, 1, left);
      left -= length;
      authorizations += length & ((side & 1) - 1);
      int partition = (firstSide + side) >>> 1;
      if (partition < wanted.first()) {
        rowsBefore += length;
        authorizationsBefore = authorizations;
      } else if (partition < wanted.end()) {
        addRun(runs, run, firstSide + side, length, into);
      }
    }
    if (left > 0 || events == 0) {
      throw new MalformedException("A block's runs do not add up to its events.");
    }
    return authorizations;
  }

  private void addRun(Runs runs, int run, int side, int length, EventColumns into) {
    int stamp = runs.stamps().getWithin(run, 0, runs.stampCount() - 1);
    long earliest = runs.earliest().get(stamp);
    long latest = earliest + runs.widths().get(stamp);
    if (latest < earliest || !Micros.isTime(earliest) || !Micros.isTime(latest)) {
      throw new MalformedException("A saved event has a wrong stamp.");
    }
    int[] sides = into.sides();
    long[] allEarliest = into.earliest();
    long[] allLatest = into.latest();
    int first = into.count() + wantedRows;
    for (int row = first; row < first + length; row++) {
      sides[row] = side;
      allEarliest[row] = earliest;
      allLatest[row] = latest;
    }
    wantedRows += length;
  }

  private void readAmounts(IntColumn column, EventColumns into) {
    long[] amounts = into.amounts();
    int next = authorizationsBefore;
    for (int row = into.count(); row < into.count() + wantedRows; row++) {
      amounts[row] = into.signal(row) == 0 ? column.get(next++) : 0;
    }
  }
}
