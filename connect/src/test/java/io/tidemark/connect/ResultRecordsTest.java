package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import java.math.BigInteger;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;

class ResultRecordsTest {
  @Test
  void aBoundBeyond64BitsIsAnErrorForItsKeyAndWindow() {
    BigInteger high = BigInteger.ONE.shiftLeft(63);
    Totals totals = Totals.of(1, BigInteger.ONE, BigInteger.ONE, high, 0);

    Struct value =
        ResultRecords.toValue(new Result("m", 7, Stage.FINAL, totals, PairCounts.ZERO), true);

    assertThat(value.schema().field("totals")).isNull();
    assertThat(value.getString("key")).isEqualTo("m");
    assertThat(value.getInt64("window")).isEqualTo(7);
    assertThat(value.getString("error")).contains(high.toString());
  }
}
