package io.tidemark.testkit.world;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two machines that only note when messages reach them. */
class CostModelTest {
  /** Stands for 35 MB. */
  private static final byte[] HEAVY = ("\0" + CostModel.FILLER).getBytes(US_ASCII);

  private static final byte[] LIGHT = new byte[HEAVY.length];

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final long roundTrip = world.layout().cluster().roundTripMicros(0, 1);
  private final List<Long> arrivals = new ArrayList<>();

  @BeforeEach
  void boot() {
    world.charge(new CostModel(1_000_000));
    world.boot(host -> (from, message) -> arrivals.add(world.nowMicros()));
  }

  @Test
  void onlyTheFillerStandsForManyBytes() {
    byte[] bytes = ("a~~b" + CostModel.FILLER + "c" + CostModel.FILLER).getBytes(US_ASCII);

    assertThat(new CostModel(100).realBytes(bytes, 0, bytes.length)).isEqualTo(5 + 2 * 100 * 35);
  }

  @Test
  void aFirstMessageWaitsForItsConnectionAndSoDoesOneAfterALongSilence() {
    assertThat(travelMicros(LIGHT)).isGreaterThan(2 * roundTrip);
    assertThat(travelMicros(LIGHT)).isLessThan(roundTrip);
    world.runFor(10 * Micros.SECOND);
    assertThat(travelMicros(LIGHT)).isGreaterThan(2 * roundTrip);
  }

  @Test
  void laterTasksWaitForTheWorkOfTheirOwnLoopOnly() {
    Host host = world.machine(0).host();
    assertThat(waitBehindHeavyWork(host.loop()::schedule)).isGreaterThan(50 * Micros.MILLI);
    assertThat(waitBehindHeavyWork(host.ownerLoop(0)::schedule)).isLessThan(2 * Micros.MILLI);
  }

  @Test
  void aNewProcessIsSeveralTimesSlower() {
    long warm = waitBehindHeavyWork(world.machine(0).host().loop()::schedule);
    world.machine(0).kill();
    world.machine(0).start();

    assertThat(waitBehindHeavyWork(world.machine(0).host().loop()::schedule))
        .isGreaterThan(4 * warm);
  }

  private interface Scheduler {
    void schedule(long delayMicros, Runnable task);
  }

  private long waitBehindHeavyWork(Scheduler scheduler) {
    long start = world.nowMicros();
    long[] ranAt = {0};
    send(HEAVY);
    scheduler.schedule(Micros.MILLI, () -> ranAt[0] = world.nowMicros());
    world.runFor(2 * Micros.SECOND);
    return ranAt[0] - start;
  }

  private long travelMicros(byte[] message) {
    long start = world.nowMicros();
    send(message);
    world.runFor(Micros.SECOND);
    return arrivals.remove(0) - start;
  }

  private void send(byte[] message) {
    Host host = world.machine(0).host();
    host.loop().execute(() -> host.network().send(1, message, 0));
  }
}
