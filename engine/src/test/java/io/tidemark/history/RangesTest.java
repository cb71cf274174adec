package io.tidemark.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class RangesTest {
  private static final int POSITIONS = 30;

  @Provide
  Arbitrary<List<Range>> ranges() {
    Arbitrary<Long> position = Arbitraries.longs().between(0, POSITIONS);
    return Combinators.combine(position, position).as(Range::new).list().ofMaxSize(6);
  }

  @Property
  void actsAsASetOfPositions(
      @ForAll("ranges") List<Range> added, @ForAll("ranges") List<Range> dropped) {
    Ranges set = Ranges.NONE;
    BitSet model = new BitSet();
    for (Range range : added) {
      set = set.with(range);
      model.or(bits(range));
    }
    set = set.without(new Ranges(dropped)).within(2, POSITIONS - 2);
    dropped.forEach(range -> model.andNot(bits(range)));
    model.and(bits(new Range(2, POSITIONS - 2)));

    for (int position = 0; position <= POSITIONS; position++) {
      int next = model.nextSetBit(position);
      assertThat(set.contains(position)).isEqualTo(model.get(position));
      assertThat(set.skip(position)).isEqualTo(model.nextClearBit(position));
      assertThat(set.firstFrom(position)).isEqualTo(next < 0 ? Micros.NEVER : next);
    }
    assertThat(set.size()).isEqualTo(model.cardinality());
    assertThat(new Ranges(model.stream().mapToObj(one -> new Range(one, one + 1)).toList()))
        .isEqualTo(set);
    assertThat(Ranges.read(new WireReader(set.writeTo(new WireWriter()).toBytes()))).isEqualTo(set);
  }

  private static BitSet bits(Range range) {
    BitSet bits = new BitSet();
    IntStream.range((int) range.from(), (int) range.until()).forEach(bits::set);
    return bits;
  }
}
