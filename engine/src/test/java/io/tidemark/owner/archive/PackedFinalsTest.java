package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.ResultWriter;
import io.tidemark.result.Totals;
import io.tidemark.wire.WireReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedFinalsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private long number() {
    return random.nextBoolean() ? random.nextInt(5) : random.nextLong() >>> random.nextInt(1, 64);
  }

  private BigInteger sum() {
    return BigInteger.valueOf(number() * (random.nextBoolean() ? 1 : -1))
        .shiftLeft(random.nextInt(8) == 0 ? 60 : 0);
  }

  @Test
  void aBlockComesBackByteForByteWhateverItsNumbers() {
    for (int results = 1; results < 200; results++) {
      ResultWriter out = new ResultWriter(16);
      for (int i = 0; i < results; i++) {
        byte[] key =
            ("m" + i + "x".repeat(random.nextInt(20) == 0 ? 250 : 0))
                .getBytes(StandardCharsets.UTF_8);
        out.totals(key, 0, key.length, Totals.of(number(), sum(), sum(), sum(), number()));
        out.pairs(number(), number(), number(), random.nextLong());
      }
      assertThat(PackedFinals.unpack(new WireReader(PackedFinals.pack(out.toBytes()))))
          .isEqualTo(out.toBytes());
    }
  }
}
