package io.tidemark.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private final Loop stopped =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (self, now, none) -> 0L);
  private final Holds holds = new Holds("node", stopped, 30 * Micros.SECOND);

  @Test
  void oneTokenCannotTakeAllHolds() {
    for (int i = 0; i < Holds.MOST; i++) {
      holds.place("h" + i, 5, "greedy");
    }

    assertThat(holds.byName()).hasSize(Holds.MOST_BY_TOKEN);
    assertThat(holds.place("more", 5, "greedy").detail()).contains("'greedy'", "1024");
    assertThat(holds.place("h0", 6, "greedy")).as("a move").isNull();
    assertThat(holds.place("other", 5, "modest")).isNull();
    assertThat(holds.place("other", 5, "greedy")).as("taking over another's").isNotNull();
  }
}
