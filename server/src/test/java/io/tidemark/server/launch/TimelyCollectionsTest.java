package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimelyCollectionsTest {
  private static final long CAPACITY_BYTES = 320 << 20;
  private static final int SECONDS = 200;

  /** A heap whose program allocates evenly. It notes the millisecond of each collection. */
  private static final class FakeEden implements TimelyCollections.Eden {
    final List<Long> collectedAtMillis = new ArrayList<>();
    long nowMillis;
    long usedBytes;
    long wastedBytes;

    FakeEden run(long bytesPerSecond, boolean isTimed) {
      var collections = new TimelyCollections(this, 0);
      for (; nowMillis < SECONDS * 1_000; nowMillis++) {
        allocate(bytesPerSecond / 1_000);
        long nowMicros = nowMillis * Micros.MILLI;
        if (isTimed && (nowMicros + TimelyCollections.BEFORE_END_MICROS) % Micros.SECOND == 0) {
          collections.beforeAnEnd(nowMicros);
        }
      }
      return this;
    }

    long nearAnEnd() {
      return collectedAtMillis.stream().filter(at -> at % 1_000 < 300 || at % 1_000 > 900).count();
    }

    void allocate(long bytes) {
      usedBytes += bytes;
      if (usedBytes > CAPACITY_BYTES) {
        usedBytes = bytes;
        collectedAtMillis.add(nowMillis);
      }
    }

    @Override
    public Reading read() {
      return new Reading(usedBytes, CAPACITY_BYTES, collectedAtMillis.size());
    }

    @Override
    public void waste(long bytes) {
      wastedBytes += bytes;
      allocate(bytes);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {13, 47, 110, 170, 290})
  void noCollectionFallsNearAWindowsEnd(long mibPerSecond) {
    FakeEden byChance = new FakeEden().run(mibPerSecond << 20, false);
    FakeEden timed = new FakeEden().run(mibPerSecond << 20, true);

    assertThat(byChance.nearAnEnd()).isPositive();
    assertThat(timed.nearAnEnd()).isZero();
    assertThat(timed.collectedAtMillis.size()).isLessThan(2 * byChance.collectedAtMillis.size());
  }

  @Test
  void anIdleProcessAndOneThatFillsItsEdenTwiceASecondAreLeftAlone() {
    assertThat(new FakeEden().run(0, true).wastedBytes).isZero();
    assertThat(new FakeEden().run(2 * CAPACITY_BYTES, true).wastedBytes).isZero();
  }

  @Test
  void garbageBringsARealCollection() {
    assumeTrue(G1Eden.find().isPresent(), "This JVM has another collector.");
    TimelyCollections.Eden eden = G1Eden.find().orElseThrow();
    TimelyCollections.Eden.Reading before = eden.read();

    eden.waste(2 * before.capacityBytes());

    assertThat(eden.read().collections()).isGreaterThan(before.collections());
  }
}
