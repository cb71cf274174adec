package io.tidemark.owner.state;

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
    marks.settleBefore(45);
    marks.finishBefore(30);
    return marks;
  }

  @Test
  void noMarkPassesTheNextOrGoesBack() {
    List<Consumer<PartitionMarks>> mistakes =
        List.of(
            marks -> marks.finishBefore(50),
            marks -> marks.finishBefore(20),
            marks -> marks.settleBefore(44),
            marks -> marks.storeBefore(40),
            marks -> marks.releaseBefore(30),
            marks -> marks.expireBefore(30));
    assertThat(mistakes)
        .allSatisfy(
            mistake ->
                assertThatIllegalStateException().isThrownBy(() -> mistake.accept(underWay())));
  }
}
