package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdTableTest {
  private static final int PAGES_A_WINDOW = 4;

  private final PartitionState state =
      new PartitionState(Settings.of(Map.of("horizon", "5s")), 0, TableHash.UNSEEDED);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Map<Long, Integer>> locatorsByWindow = new TreeMap<>();

  @Test
  void findsJustTheIdsThatHaveNotExpiredWhetherOnTheHeapOrNot() {
    for (int second = 0; second < 40; second++) {
      fill(second);
      for (int i = 0, table; i < 20 && (table = state.ids.nextToSpill()) >= 0; i++) {
        state.ids.spill(table, ByteBuffer.allocate(state.ids.spillBytes(table)));
      }
    }

    locatorsByWindow.forEach(
        (window, locators) ->
            locators.forEach(
                (identity, locator) ->
                    assertThat(state.ids.find(identity).toIntArray())
                        .isEqualTo(
                            window < state.expiredBeforeMicros
                                ? new int[0]
                                : new int[] {locator})));
  }

  @Test
  void memoryStaysFlatUnderASteadyLoadAndIsGivenBackAfterIt() {
    IntStream.range(0, 40).forEach(this::fill);
    long steady = state.ids.heapBytes();
    IntStream.range(40, 120).forEach(this::fill);
    assertThat(state.ids.heapBytes()).isLessThan(steady * 3 / 2);

    for (int second = 120; second < 200; second++) {
      state.expireBefore(second * Micros.SECOND);
    }
    assertThat(state.ids.heapBytes()).isLessThan(steady / 4);
  }

  private void fill(int second) {
    long window = second * Micros.SECOND;
    Map<Long, Integer> locators = new HashMap<>();
    for (int page = 0; page < PAGES_A_WINDOW; page++) {
      PageSlot slot =
          state.adopt(
              new PageView(
                  window, EventPage.MAX_EVENTS, window, window, window, 0, null, null, null));
      for (int i = 0; i < EventPage.MAX_EVENTS; i++) {
        long identity = random.nextLong();
        state.ids.add(identity, slot.locator(i), new IntArrayList());
        locators.put(identity, slot.locator(i));
      }
    }
    locatorsByWindow.put(window, locators);
    state.expireBefore(window - state.influence.rememberedMicros());
  }
}
