package io.tidemark.server.http.read;

import static io.tidemark.result.Stage.FINAL;
import static io.tidemark.result.Stage.PROVISIONAL;
import static io.tidemark.result.Stage.TOTALS_FINAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.http.call.Problem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WindowCollectorTest {
  private final List<Deque<ComputedBlock>> partitions = new ArrayList<>();

  @Test
  void finalLinesAreNotGivenWhileACutOffOwnerKnowsOfNoKeys() {
    partition(keys(FINAL));
    partition(none(PROVISIONAL), none(PROVISIONAL));
    assertThatThrownBy(() -> read(false)).hasCauseInstanceOf(Problem.class);
  }

  @Test
  void aPartitionThatIsOnlyLateIsAskedAgain() {
    partition(keys(TOTALS_FINAL));
    partition(none(PROVISIONAL), keys(FINAL));
    assertThat(read(true)).containsExactly(TOTALS_FINAL, FINAL);
  }

  @Test
  void oneProvisionalLineShowsThatKeysMayBeMissing() {
    partition(keys(FINAL));
    partition(keys(PROVISIONAL));
    partition(none(PROVISIONAL));
    assertThat(read(true)).containsExactly(FINAL, PROVISIONAL, PROVISIONAL);
  }

  @Test
  void aWindowThatIsNotYetDueMayBeEmpty() {
    partition(none(PROVISIONAL));
    assertThat(read(false)).containsExactly(PROVISIONAL);
  }

  @Test
  void anOverdueWindowIsEmptyOnlyIfItWasIdle() {
    partition(none(PROVISIONAL), none(PROVISIONAL), none(TOTALS_FINAL));
    assertThatThrownBy(() -> read(true)).hasCauseInstanceOf(Problem.class);
    assertThat(read(true)).containsExactly(TOTALS_FINAL);
  }

  /** Adds a partition that gives these answers in turn, and fails if it is asked once more. */
  private void partition(ComputedBlock... answers) {
    partitions.add(new ArrayDeque<>(List.of(answers)));
  }

  private ComputedBlock keys(Stage stage) {
    return new ComputedBlock(
        new ResultBlock(partitions.size(), 0, stage, true, new byte[1]), "owner");
  }

  private ComputedBlock none(Stage stage) {
    return new ComputedBlock(
        new ResultBlock(partitions.size(), 0, stage, true, new byte[0]), "owner");
  }

  private List<Stage> read(boolean overdue) {
    WindowCollector.Source source =
        (partition, wait) -> CompletableFuture.completedFuture(partitions.get(partition).remove());
    return new WindowCollector(source, overdue)
        .read(partitions.size(), 0).join().stream().map(part -> part.block().stage()).toList();
  }
}
