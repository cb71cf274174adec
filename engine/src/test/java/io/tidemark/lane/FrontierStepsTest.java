package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FrontierStepsTest {
  @Test
  void aWideGridTakesFewerStepsWhileFinalsPass() {
    assertThat(firstStepsMillis(48)).containsExactly(0L, 25L, 40L, 55L, 70L, 110L, 197L);
    assertThat(firstStepsMillis(200)).containsExactly(0L, 25L, 70L, 110L, 197L);
  }

  private static LongStream firstStepsMillis(int nodes) {
    Layout layout = new Layout(Cluster.standard(nodes, Settings.DEFAULTS));
    return LongStream.iterate(
            0, at -> at < 200 * MILLI, at -> FrontierSteps.commonAfter(layout, at))
        .map(at -> at / MILLI);
  }
}
