package io.tidemark.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TotalsCopyTest {
  private static final long SECOND = Micros.SECOND;
  private final TotalsCopy copy = new TotalsCopy(0, Settings.DEFAULTS, new TableHash(1));

  @Test
  void aWindowThatChangesNoLongerCoverKeepsItsOldFrontierUntilItsFinalsCome() {
    copy.take(changes(5, 5_900_000, block(5, 7)), false, 0);
    copy.take(changes(6, 6_100_000, block(6, 2)), true, 10);

    assertThat(read(6, 2, 0)).contains("7 provisional 5900000, 2 provisional 6100000");
    assertThat(read(6, 2, 5)).isEmpty();
    assertThat(read(6, 3, 0)).isEmpty();

    copy.take(4 * SECOND, new Answer.Blocks(0, List.of(block(5, 9)), 6 * SECOND));
    assertThat(read(6, 3, 5)).contains("0 final, 9 final, 2 provisional 6100000");
  }

  @Test
  void aWindowThatWasOnceLeftOutIsNotAnsweredFromLaterChanges() {
    copy.take(changes(6, 5_000_000), false, 0);
    copy.take(changes(5, 5_500_000, block(5, 1)), true, 0);

    assertThat(read(5, 1, 0)).isEmpty();
  }

  @Test
  void anotherOwnersChangesReplaceAll() {
    copy.take(changes(5, 5_000_000, block(5, 7)), false, 0);
    copy.take(changes(5, 5_100_000), false, 0);

    assertThat(read(5, 1, 0)).contains("0 provisional 5100000");
    assertThat(copy.memoryBytes()).isZero();
  }

  @Test
  void incompleteWindowsSaySoAlsoWhereTheyAreEmpty() {
    var span = new IncompleteSpan(0, 9 * SECOND, true);
    copy.take(4 * SECOND, new Answer.Blocks(0, List.of(block(5, 9)), 6 * SECOND, span));

    assertThat(read(5, 2, 0)).contains("0 incomplete, 9 incomplete");
    assertThat(read(6, 2, 0)).isEmpty();
  }

  private Optional<String> read(int second, int last, long heardSinceMicros) {
    return copy.answer(
            new Query.RecentTotals(0, List.of("k"), second * SECOND, last), heardSinceMicros)
        .map(
            answer ->
                ((Answer.Blocks) answer)
                    .blocks().stream()
                        .map(TotalsCopyTest::describe)
                        .collect(Collectors.joining(", ")));
  }

  private static String describe(ResultBlock block) {
    return block.toList().stream().mapToLong(result -> result.totals().signals()).sum()
        + " "
        + block.totalsStatus().text()
        + (block.completeBeforeMicros() == Micros.NEVER ? "" : " " + block.completeBeforeMicros());
  }

  private static Answer.Changes changes(int fromSecond, long frontier, ResultBlock... blocks) {
    return new Answer.Changes(0, List.of(blocks), 1, fromSecond * SECOND, frontier);
  }

  private static ResultBlock block(int second, int signals) {
    ResultWriter out = new ResultWriter(16);
    out.totals(new byte[] {'k'}, 0, 1, 0, 0, 0, 0, signals);
    return new ResultBlock(0, second * SECOND, Stage.PROVISIONAL, false, out.toBytes());
  }
}
