package io.tidemark.server.http.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.server.http.call.Json;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ResultJsonTest {
  @Test
  void aSumBeyond64BitsHasEveryDigit() {
    BigInteger sum = new BigInteger("9227468799907725312");
    Totals totals = Totals.of(1, sum, BigInteger.ONE, sum.add(BigInteger.ONE), 0);
    Result result = new Result("m", 0, Stage.FINAL, totals, PairCounts.ZERO);

    assertThat(Json.write(256, out -> ResultJson.writeLine(out, result, "a")))
        .asString(StandardCharsets.UTF_8)
        .contains("\"sum\":9227468799907725312,\"sum_low\":1,\"sum_high\":9227468799907725313,");
  }
}
