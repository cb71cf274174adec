package io.tidemark.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WindowTotalsTest {
  private static final long END = 1000;

  private final TableHash hash = new TableHash(1);
  private final WindowTotals totals = new WindowTotals(0, END, hash);

  @Test
  void partsAreInTheOrderOfTheKeysBytesWhateverThoseShare() {
    SplittableRandom random = new SplittableRandom(1);
    String[] pieces = {"a", "b", "é", "\u0001", "merchant-", "0000000"};
    for (String shared : List.of("", "m", "a-long-prefix-of-all-")) {
      totals.reuseFor(0, END);
      TreeSet<String> keys = new TreeSet<>();
      for (int i = 0; i < 2_000; i++) {
        String key =
            shared
                + random
                    .ints(1 + random.nextInt(6), 0, pieces.length)
                    .mapToObj(n -> pieces[n])
                    .collect(Collectors.joining());
        keys.add(key);
        totals.add(row(totals, key), 1, 1, 0, 5, 1, 1);
      }

      assertThat(
              totals.encodeInParts(WindowTotals.PairWriter.NONE, 1_000).stream()
                  .flatMap(
                      part -> new ResultBlock(0, 0, Stage.FINAL, false, part).toList().stream())
                  .map(Result::key)
                  .toList())
          .isEqualTo(List.copyOf(keys));
    }
  }

  @Test
  void aSumBeyond64BitsIsExactAndIsNeverGivenAsALong() {
    int row = row(totals, "m");
    for (int i = 0; i < 92_274_688; i++) {
      totals.add(row, 1, 1, 0, Event.AMOUNT_LIMIT - 1, 1, 1);
    }
    totals.add(row(totals, "small"), 1, 1, 0, 5, 1, 1);

    BigInteger sum = new BigInteger("9227468799907725312");
    assertThat(block(totals).toList())
        .map(Result::totals)
        .containsExactly(Totals.of(92_274_688, sum, sum, sum, 0), new Totals(1, 5, 5, 5, 0));
    ResultCursor cursor = block(totals).cursor();
    cursor.next();
    assertThatThrownBy(cursor::sum).isInstanceOf(ArithmeticException.class);
    assertThatThrownBy(totals.of("m")::sumHigh).hasMessageContaining(sum + " cents");

    totals.reuseFor(0, END);
    totals.add(row(totals, "m"), 1, 1, 0, 5, 1, 1);
    assertThat(totals.of("m")).isEqualTo(new Totals(1, 5, 5, 5, 0));
  }

  /** Each amount stands for millions of events, so that the sums cross every edge often. */
  @Test
  void sumsAndBoundsAreExactAndHaveTheSameBytesWhateverWasAddedAndTakenOut() {
    SplittableRandom random = new SplittableRandom(1);
    WindowTotals disturbed = new WindowTotals(0, END, hash);
    BigInteger sum = BigInteger.ZERO;
    BigInteger low = BigInteger.ZERO;
    BigInteger high = BigInteger.ZERO;
    long count = 0;
    for (int i = 0; i < 2000; i++) {
      long amount = random.nextLong() >> random.nextInt(1, 4);
      long latest = END - 50 + 100 * random.nextInt(3);
      totals.add(row(totals, "m"), END - 100, latest, 0, amount, 1, 1);
      disturbed.add(row(disturbed, "m"), 1, END, 0, Long.MAX_VALUE, 1, 1);
      disturbed.add(row(disturbed, "m"), END - 100, latest, 0, amount, 1, 1);
      disturbed.add(row(disturbed, "m"), 1, END, 0, Long.MAX_VALUE, -1, 1);
      boolean filed = latest < END + 100;
      count += filed ? 1 : 0;
      sum = sum.add(BigInteger.valueOf(filed ? amount : 0));
      low = low.add(BigInteger.valueOf(latest < END ? amount : Math.min(amount, 0)));
      high = high.add(BigInteger.valueOf(latest < END ? amount : Math.max(amount, 0)));

      Result result = block(totals).toList().get(0);
      assertThat(result.totals())
          .isEqualTo(Totals.of(count, sum, low, high, 0))
          .isEqualTo(totals.of("m"));
      assertThat(block(disturbed).bytes()).isEqualTo(block(totals).bytes());
      Answer answer = new Answer.OneResult(0, result);
      byte[] sent = AnswerCodec.write(new WireWriter(), answer).toBytes();
      assertThat(AnswerCodec.read(new WireReader(sent))).isEqualTo(answer);
    }
  }

  private int row(WindowTotals of, String key) {
    byte[] name = key.getBytes(StandardCharsets.UTF_8);
    return of.row((int) hash.of(key), name, 0, name.length);
  }

  private static ResultBlock block(WindowTotals of) {
    return new ResultBlock(
        0, 0, Stage.TOTALS_FINAL, false, of.encode(KeyFilter.ALL, WindowTotals.PairWriter.NONE));
  }
}
