package io.tidemark.recovery.loss;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.KnownChanges;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LossRecordsTest {
  private static final LostEntries OLD = new LostEntries(0, new MissingEntries(3, 9, 0, SECOND));

  /** One folder had not heard that the lane went on from entry 5, and used later numbers again. */
  @Test
  void foldersOfFormat8ThatKnewDifferentLossesReachOneEpoch() {
    LossRecords behind = inherited(List.of(), List.of(OLD), 10);
    LossRecords ahead = inherited(List.of(LaneEnding.inherited(0, 1, 5)), List.of(), 20);

    LossRecords merged = behind.merge(ahead);

    assertThat(ahead.merge(behind).epoch()).isEqualTo(merged.epoch());
    assertThat(List.of(merged.merge(behind), merged.merge(ahead), LossRecords.NONE.merge(merged)))
        .containsOnly(merged);
    assertThat(merged.list()).hasSize(1);
    assertThat(merged.lostEntries(0)).isEmpty();
    assertThat(merged.incomplete()).isEqualTo(window(10).with(window(20)));
  }

  @Test
  void aRecordFromBeforeARestoreIsNotTakenForTheOneThatHasItsNumberNow() {
    LossRecords before = LossRecords.NONE.with(record(1, List.of(), List.of()));
    LossRecords after = LossRecords.NONE.with(record(2, List.of(), List.of()));

    assertThat(after.epoch()).isNotEqualTo(before.epoch());
    assertThat(after.merge(before.with(record(3, List.of(), List.of())))).isEqualTo(after);
  }

  @Test
  void entriesAreNoLongerLostOnceTheirNumbersAreUsedAgain() {
    LossRecords first = LossRecords.NONE.with(record(1, List.of(), List.of(OLD)));

    assertThat(
            first.with(record(2, List.of(LaneEnding.inherited(0, 1, 9)), List.of())).lostEntries())
        .containsExactly(OLD);
    assertThat(
            first.with(record(2, List.of(LaneEnding.inherited(0, 1, 3)), List.of())).lostEntries())
        .isEmpty();
  }

  private static LossRecords inherited(
      List<LaneEnding> endings, List<LostEntries> lost, int second) {
    return new LossRecords(
        LossRecord.inherited(endings.stream(), lost.stream(), window(second)), List.of());
  }

  private static LossRecord record(long id, List<LaneEnding> endings, List<LostEntries> lost) {
    return new LossRecord(
        id,
        0,
        new TreeMap<>(),
        endings,
        lost,
        window(1),
        Micros.NEVER,
        Micros.BEGINNING,
        KnownChanges.NONE,
        Ranges.NONE,
        ColdWindows.NONE,
        PartitionTimes.NONE,
        Optional.empty());
  }

  private static IncompleteWindows window(int second) {
    Ranges window = Ranges.of(second * SECOND, (second + 1) * SECOND);
    return IncompleteWindows.inAllPartitions(window, window);
  }
}
