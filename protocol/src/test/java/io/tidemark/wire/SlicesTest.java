package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlicesTest {
  @Test
  void anyRangeOfThePartsIsThatOfTheirConcatenation() {
    var random = new SplittableRandom(1);
    byte[] source = new byte[64];
    random.nextBytes(source);
    for (int round = 0; round < 500; round++) {
      var slices = new Slices();
      var joined = new WireWriter();
      for (int parts = random.nextInt(8); parts > 0; parts--) {
        int offset = 4 * random.nextInt(8);
        int length = 4 * random.nextInt(8);
        slices.add(source, offset, length);
        joined.raw(source, offset, length);
      }
      assertThat(slices.toBytes()).isEqualTo(joined.toBytes());
      assertThat(slices.checksum()).isEqualTo(Checksums.of(joined.array(), 0, joined.size()));
      int from = random.nextInt(joined.size() + 1);
      ByteBuffer range = ByteBuffer.allocate(random.nextInt(joined.size() - from + 1));
      slices.copyTo(range, from, range.capacity());
      assertThat(range.array())
          .isEqualTo(Arrays.copyOfRange(joined.array(), from, from + range.capacity()));
    }
  }

  @Test
  void neighboursInOneArrayBecomeOnePartAndAWholeArrayIsNotCopied() {
    byte[] source = {1, 2, 3, 4};
    Slices slices = new Slices().add(source, 0, 1).add(source, 1, 3);
    List<Integer> lengths = new ArrayList<>();
    slices.forEach((array, offset, length) -> lengths.add(length));
    assertThat(lengths).containsExactly(4);
    assertThat(slices.toBytes()).isSameAs(source);
  }
}
