package io.tidemark.owner.state;

import static io.tidemark.time.Micros.NEVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PartitionMarksTest {
  /** Expired before 10, released and stored before 20, final before 30 and settled before 45. */
  private static PartitionMarks underWay() {
    PartitionMarks marks = new PartitionMarks();
    marks.startAt(20, 10);
    marks.settleBefore(45, NEVER);
    marks.finishBefore(30, NEVER);
    return marks;
  }

  @Test
  void noMarkPassesTheNextOrGoesBack() {
    List<Consumer<PartitionMarks>> mistakes =
        List.of(
            marks -> marks.finishBefore(50, NEVER),
            marks -> marks.finishBefore(20, NEVER),
            marks -> marks.settleBefore(29, NEVER),
            marks -> marks.storeBefore(40),
            marks -> marks.releaseBefore(30),
            marks -> marks.expireBefore(30),
            marks -> marks.unlistBefore(30),
            marks -> marks.parkBefore(50),
            marks -> marks.guard(20));

    assertThat(mistakes)
        .allSatisfy(
            mistake ->
                assertThatIllegalStateException().isThrownBy(() -> mistake.accept(underWay())));
  }

  @Test
  void aWindowThatLacksKeysHoldsTheFrontierBackUntilItIsFinal() {
    PartitionMarks marks = underWay();
    marks.settleBefore(65, 50);
    assertThat(marks.frontier()).isEqualTo(49);

    marks.finishBefore(50, NEVER);
    assertThat(marks.frontier()).isEqualTo(65);
  }

  @Test
  void parkingTakesNoFrontierBack() {
    PartitionMarks marks = underWay();
    marks.parkBefore(40);
    marks.settleBefore(45, 40);

    assertThat(marks.talliedBeforeMicros()).isEqualTo(39);
    assertThat(marks.frontier()).isEqualTo(45);
  }
}
