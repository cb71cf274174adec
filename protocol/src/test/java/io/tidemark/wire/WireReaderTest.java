package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class WireReaderTest {
  @Property
  void theBranchFreeZigzagReadsWhatThePlainOneDoes(
      @ForAll long value, @ForAll @IntRange(max = 63) int shift, @ForAll byte[] rest) {
    assertSameReading(new WireWriter().zigzag(value >> shift).raw(rest).toBytes());
    assertSameReading(rest);
    assertSameReading(new WireWriter().int8(0x80 | shift).int8(0).raw(rest).toBytes());
  }

  @Property
  void anAbsentZigzagTakesNoBytes(@ForAll byte[] bytes) {
    WireReader in = new WireReader(bytes);
    assertThat(in.zigzagIf(0)).isZero();
    assertThat(in.position()).isZero();
  }

  @Property
  void aNumberHasOnlyOneSpelling(@ForAll long value, @ForAll @IntRange(max = 127) int lastByte) {
    WireWriter tenBytes = new WireWriter();
    for (int shift = 0; shift < 63; shift += 7) {
      tenBytes.int8(0x80 | (int) (value >>> shift & 0x7F));
    }
    byte[] spelling = tenBytes.int8(lastByte).toBytes();
    if (lastByte == 1) {
      long number = new WireReader(spelling).varint();
      assertThat(new WireWriter().varint(number).toBytes()).isEqualTo(spelling);
    } else {
      assertThatThrownBy(new WireReader(spelling)::varint).isInstanceOf(MalformedException.class);
    }
  }

  private static void assertSameReading(byte[] bytes) {
    assertThat(read(bytes, in -> in.zigzagIf(1))).isEqualTo(read(bytes, WireReader::zigzag));
  }

  private static String read(byte[] bytes, Function<WireReader, Long> how) {
    WireReader in = new WireReader(bytes);
    try {
      return how.apply(in) + " up to " + in.position();
    } catch (MalformedException e) {
      return e.getMessage();
    }
  }
}
