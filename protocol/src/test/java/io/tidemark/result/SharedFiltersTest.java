package io.tidemark.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many readers' filters become one, and each reader's keys are cut from what that lets through. */
class SharedFiltersTest {
  private static final int KEYS = 1_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ResultBlock window = window();

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 0", "20, 5", "20, 600"})
  void eachReaderGetsWhatItsOwnFilterWouldHaveGiven(int readers, int namesEach) {
    List<KeyFilter> filters = Stream.generate(() -> anyFilter(namesEach)).limit(readers).toList();
    KeyFilter union = throughTheWire(unionOf(filters));
    BlockIndex index = new BlockIndex(window.filter(union));

    for (KeyFilter filter : filters) {
      assertThat(union.covers(filter)).isTrue();
      assertThat(keysOf(index.filter(filter))).isEqualTo(keysOf(window.filter(filter)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 5, 20})
  void theQuickTestOfAHashAgreesWithTheRangesAtTheirBorders(int count) {
    long[] bounds =
        LongStream.range(0, 2L * count).map(n -> n * HashRanges.END / (2 * count - 1)).toArray();
    HashRanges ranges = new HashRanges(bounds);

    for (long bound : LongStream.concat(LongStream.of(7), LongStream.of(bounds)).toArray()) {
      for (int hash : new int[] {(int) bound - 1, (int) bound, (int) bound + 1}) {
        assertThat(ranges.oneIfContains(hash)).isEqualTo(ranges.contains(hash) ? 1 : 0);
      }
    }
  }

  @Test
  void aSmallUnionHasNoKeyThatNobodyWants() {
    List<KeyFilter> filters = Stream.generate(() -> anyFilter(5)).limit(10).toList();

    assertThat(keysOf(window.filter(unionOf(filters))))
        .hasSameElementsAs(
            filters.stream().flatMap(one -> keysOf(window.filter(one)).stream()).toList());
    assertThat(filters).noneMatch(one -> one.covers(unionOf(filters)));
  }

  @Test
  void aUnionOfVeryManySharesStillFitsAnAsk() {
    List<KeyFilter> filters =
        IntStream.range(0, 10_000).mapToObj(i -> new KeyFilter(9 * i, 900_000, List.of())).toList();

    assertThat(filters).allMatch(throughTheWire(unionOf(filters))::covers);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 1_000, Integer.MAX_VALUE})
  void aSharesRangeEndsWhereTheShareDoes(int shares) {
    HashRanges last = HashRanges.ofShare(shares - 1, shares);

    assertThat(KeyFilter.shareOf(last.start(0), shares)).isEqualTo(shares - 1);
    assertThat(KeyFilter.shareOf(last.start(0) - 1, shares)).isEqualTo(shares - 2);
    assertThat(last.end(0)).isEqualTo(HashRanges.END);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "4294967296, 1", "1, -1"})
  void rangesThatAreEmptyOrPassTheLastHashAreRefused(long start, long length) {
    byte[] bytes = new WireWriter().varint(1).varint(start).varint(length).toBytes();

    assertThatThrownBy(() -> HashRanges.read(new WireReader(bytes)))
        .isInstanceOf(MalformedException.class);
  }

  private KeyFilter anyFilter(int names) {
    int shares = random.nextBoolean() ? 0 : random.nextInt(20, 200);
    int bound = names > 100 ? 50 * KEYS : KEYS;
    List<String> keys = random.ints(names, 0, bound).mapToObj(key -> "m" + key).toList();
    return new KeyFilter(shares == 0 ? 0 : random.nextInt(shares), shares, keys);
  }

  private static KeyFilter unionOf(List<KeyFilter> filters) {
    KeyUnion union = new KeyUnion();
    filters.forEach(union::add);
    return union.toFilter();
  }

  private static KeyFilter throughTheWire(KeyFilter keys) {
    WireWriter out = QueryCodec.write(new WireWriter(), new Query.Finals(0, 0, Stage.FINAL, keys));
    return ((Query.Finals) QueryCodec.read(new WireReader(out.toBytes()))).keys();
  }

  private static List<String> keysOf(ResultBlock block) {
    return block.toList().stream().map(Result::key).sorted().toList();
  }

  private static ResultBlock window() {
    ResultWriter out = new ResultWriter(64);
    for (int i = 0; i < KEYS; i++) {
      byte[] key = WireWriter.utf8("m" + i);
      out.totals(key, 0, key.length, 1, i, i, i, 0);
    }
    return new ResultBlock(0, 0, Stage.TOTALS_FINAL, false, out.toBytes());
  }
}
