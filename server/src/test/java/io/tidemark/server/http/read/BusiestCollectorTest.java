package io.tidemark.server.http.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Answer;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.http.call.Problem;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Windows are one microsecond long here, and an owner that is final before 0 has none. */
class BusiestCollectorTest {
  @Test
  void partitionsThatAreAheadGiveTheWindowOfTheSlowest() {
    assertThat(windows(Stream.of(9, 9), Stream.of(8), Stream.of(10, 11)))
        .containsExactly(7L, 7L, 7L);
  }

  @Test
  void aSecondOwnerMayBeFurtherBehind() {
    assertThat(windows(Stream.of(9, 5), Stream.of(8, 8))).containsExactly(4L, 4L);
  }

  @Test
  void aPartitionWithNoFinalWindowIsAnErrorAndNoEmptyList() {
    assertThatThrownBy(() -> windows(Stream.of(9), Stream.of(0)))
        .hasCauseInstanceOf(Problem.class)
        .hasMessageContaining("No final window");
  }

  /** Each partition is given as how far its finals have come, each time that it is asked. */
  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only read.
  private static List<Long> windows(Stream<Integer>... finalBefore) {
    List<Iterator<Integer>> owners = Stream.of(finalBefore).map(Stream::iterator).toList();
    BusiestCollector.Source source =
        (partition, untilMicros) -> {
          long end = Math.min(untilMicros, owners.get(partition).next());
          var block = new ResultBlock(partition, end - 1, Stage.FINAL, true, new byte[0]);
          return CompletableFuture.completedFuture(
              new Answer.Blocks(0, end == 0 ? List.of() : List.of(block), end));
        };
    return new BusiestCollector(source)
        .read(owners.size()).join().stream().map(one -> one.blocks().get(0).window()).toList();
  }
}
