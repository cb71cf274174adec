package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OffsetRunsTest {
  @Test
  void offsetsComeBackAsTheyWere() {
    for (List<Long> all : List.of(List.<Long>of(), List.of(0L), List.of(3L, 4L, 9L, 1L << 50))) {
      assertThat(OffsetRuns.parse(OffsetRuns.format(new TreeSet<>(all))))
          .containsExactlyElementsOf(all);
    }
  }

  @Test
  void ofTooManyTheLowestAreKeptAndNoneIsMadeUp() {
    List<Long> all = LongStream.range(0, 10_000).map(i -> 3 * i).boxed().toList();
    String text = OffsetRuns.format(new TreeSet<>(all));

    assertThat(text).hasSizeLessThan(3_100);
    assertThat(OffsetRuns.parse(text)).containsExactlyElementsOf(all.subList(0, 750));
  }
}
