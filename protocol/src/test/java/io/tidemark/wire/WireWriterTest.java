package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WireWriterTest {
  @Test
  void shortCopiesGiveTheSameBytesAtAnyLengthAndNearEitherEnd() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] source = new byte[100];
    random.nextBytes(source);
    WireWriter plain = new WireWriter();
    WireWriter quick = new WireWriter(0);

    for (int n = 0; n < 2_000; n++) {
      int length = random.nextInt(40);
      int offset = random.nextInt(source.length - length + 1);
      plain.raw(source, offset, length);
      quick.rawShort(source, offset, length);
    }

    assertThat(quick.toBytes()).isEqualTo(plain.toBytes());
  }
}
