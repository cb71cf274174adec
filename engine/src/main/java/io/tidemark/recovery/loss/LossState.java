package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.StateFile;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A node's records and its part in the next one, as its disk has them.
 *
 * <pre>
 *           a coordinator asks           the record is in force           its journal has it
 * Running ---------------------> Frozen ------------------------> Installing ---------------> Running
 *    |                                      (the engine restarts)     ^
 *    '------------------ it hears of a record that it has missed -----'
 * </pre>
 *
 * @param missed later records that are in force, and that the node has heard of but not installed
 */
record LossState(LossRecords records, Stage stage, Optional<RecordsNotice> missed) {
  static final String FOLDER = "losses";

  static final StateFile<LossState> FILE =
      new StateFile<>(FOLDER + "/records", Format.LOSSES_FILE, LossState::read, LossState::writeTo);

  LossState with(Stage next) {
    return new LossState(records, next, missed);
  }

  sealed interface Stage {}

  record Running() implements Stage {}

  /**
   * Its lanes and owners stand still, and it works for no lower ballot.
   *
   * @param disk a random number, drawn when the node froze and kept through later ballots. It tells
   *     this disk from any other that the node has had
   */
  record Frozen(long disk, Ballot ballot, Optional<Ballot.Vote> vote) implements Stage {}

  /**
   * Each start brings the disk in line with the records, until one has finished that.
   *
   * @param keptByLane the last entry that stays, for each lane that is cut
   * @param archivesUntilMicros the windows from here on are dropped
   * @param tookPart whether the last record was made from this very disk
   */
  record Installing(
      NavigableMap<Integer, Long> keptByLane, long archivesUntilMicros, boolean tookPart)
      implements Stage {}

  /** Blocks. If the file is damaged, the other nodes have the records. */
  static LossState savedOn(Disk disk, Settings settings) throws IOException {
    // The old release may have accepted further losses since a start that failed has saved them.
    Optional<LossState> saved =
        InheritedLosses.awaitUpgrade(disk) ? Optional.empty() : FILE.read(disk);
    return saved.isPresent()
        ? saved.get()
        : new LossState(
            new LossRecords(InheritedLosses.savedOn(disk, settings), List.of()),
            new Running(),
            Optional.empty());
  }

  static String stagedPath(long recordId, int lane) {
    return "%s/staged/%016x-%s".formatted(FOLDER, recordId, lane);
  }

  private static LossState read(WireReader in) {
    var lists = new ChangeLists();
    LossRecords records = LossRecords.read(in, lists);
    Stage stage =
        switch (in.below(3)) {
          case 0 -> new Running();
          case 1 -> new Frozen(in.int64(), Ballot.read(in), Ballot.Vote.read(in, lists));
          default -> {
            NavigableMap<Integer, Long> kept = new TreeMap<>();
            for (int left = in.count(); left > 0; left--) {
              kept.put(in.natural(), in.varint());
            }
            yield new Installing(kept, Micros.read(in), in.bool());
          }
        };
    return new LossState(
        records, stage, in.bool() ? Optional.of(RecordsNotice.read(in, lists)) : Optional.empty());
  }

  private void writeTo(WireWriter out) {
    var lists = new ChangeLists();
    records.writeTo(out, lists);
    if (stage instanceof Frozen frozen) {
      Ballot.Vote.write(
          frozen.ballot.writeTo(out.varint(1).int64(frozen.disk)), frozen.vote, lists);
    } else if (stage instanceof Installing installing) {
      out.varint(2)
          .list(
              installing.keptByLane.entrySet(),
              (to, cut) -> to.varint(cut.getKey()).varint(cut.getValue()))
          .int64(installing.archivesUntilMicros)
          .bool(installing.tookPart);
    } else {
      out.varint(0);
    }
    out.bool(missed.isPresent());
    missed.ifPresent(notice -> notice.writeTo(out, lists));
  }
}
