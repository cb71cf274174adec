package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ReaderTest {
  @Property
  void theBranchFreeZigzagReadsWhatThePlainOneDoes(
      @ForAll long value, @ForAll @IntRange(max = 63) int shift, @ForAll byte[] rest) {
    assertSameReading(new Writer().zigzag(value >> shift).raw(rest).toBytes());
    assertSameReading(rest);
    assertSameReading(new Writer().int8(0x80 | shift).int8(0).raw(rest).toBytes());
  }

  @Property
  void anAbsentZigzagTakesNoBytes(@ForAll byte[] bytes) {
    Reader in = new Reader(bytes);
    assertThat(in.zigzagIf(0)).isZero();
    assertThat(in.position()).isZero();
  }

  private static void assertSameReading(byte[] bytes) {
    assertThat(read(bytes, in -> in.zigzagIf(1))).isEqualTo(read(bytes, Reader::zigzag));
  }

  private static String read(byte[] bytes, Function<Reader, Long> how) {
    Reader in = new Reader(bytes);
    try {
      return how.apply(in) + " up to " + in.position();
    } catch (MalformedException e) {
      return e.getMessage();
    }
  }
}
