package io.tidemark.ingest;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Settings;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.Tuning;
import io.tidemark.testkit.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Mixed batches of 1,800 ordinary keys and one more, while the test says which partitions lag. */
class IntakeSteeringTest {
  private static final int PARTITIONS = 18;
  private static final String HOT = "Café";
  private static final int HOT_PARTITION = KeyHash.partition(KeyHash.hash(HOT), PARTITIONS);
  private static final int OTHER_PARTITION = (HOT_PARTITION + 1) % PARTITIONS;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final Map<Integer, Long> lags = new HashMap<>();
  private boolean isBackedUp;
  private final IntakeSteering steering =
      new IntakeSteering(
          world.loop(),
          16,
          PARTITIONS,
          Tuning.USUAL,
          () -> new PartitionLags(lags),
          () -> isBackedUp);
  private final Set<BusyKeys> named = new HashSet<>();
  private int batchesRefused;

  @BeforeEach
  void calm() {
    offer(0, 4 * SECOND, partition -> 0);
  }

  @Test
  void aHeavyKeyIsRefusedByNameAndTheRestOfItsPartitionIsTaken() {
    offer(9_000, 2 * SECOND, partition -> partition == HOT_PARTITION ? 400 * MILLI : 0);

    assertThat(named).containsExactly(new BusyKeys(HOT_PARTITION, HOT));
    assertThat(batchesRefused).isZero();
  }

  @Test
  void aHeavyKeyAloneIsRefusedThoughItDelaysAllPartitionsAndTheLane() {
    offer(9_000, 400 * MILLI, partition -> 0);
    isBackedUp = true;
    offer(9_000, SECOND, partition -> 400 * MILLI);

    assertThat(named).containsExactly(new BusyKeys(HOT_PARTITION, HOT));
    assertThat(batchesRefused).isZero();
  }

  @Test
  void aPartitionThatLagsWithoutAHeavyKeyIsRefusedAsAWhole() {
    offer(0, 3 * SECOND, partition -> partition == OTHER_PARTITION ? 600 * MILLI : 0);

    assertThat(named).containsExactly(new BusyKeys(OTHER_PARTITION, null));
    assertThat(batchesRefused).isZero();
  }

  @Test
  void wholeBatchesAreRefusedIfAllPartitionsLagAndNoneSoonAfterwards() {
    offer(0, 2 * SECOND, partition -> 450 * MILLI);
    assertThat(batchesRefused).isPositive();
    assertThat(named).isEmpty();

    offer(0, 3 * SECOND, partition -> 0);
    batchesRefused = 0;
    offer(0, 3 * SECOND, partition -> 0);
    assertThat(batchesRefused).isZero();
    assertThat(steering.overload()).isEmpty();
  }

  @Test
  void aKeyWithAFifthOfAllEventsYieldsFirstWhenAllPartitionsLag() {
    offer(450, 4 * SECOND, partition -> 0);

    offer(450, 2 * SECOND, partition -> partition == HOT_PARTITION ? 0 : 900 * MILLI);

    assertThat(named).containsExactly(new BusyKeys(HOT_PARTITION, HOT));
    assertThat(batchesRefused).isZero();
  }

  @Test
  void theOthersAreRefusedOnceThatKeyHasNothingLeftToYield() {
    offer(450, 4 * SECOND, partition -> 0);

    offer(450, 8 * SECOND, partition -> 900 * MILLI);

    assertThat(named).containsExactly(new BusyKeys(HOT_PARTITION, HOT));
    assertThat(batchesRefused).isPositive();
  }

  @Test
  void lateCommitsUnderTheUsualLoadRefuseNothingUnlessThatLasts() {
    isBackedUp = true;
    offer(0, 900 * MILLI, partition -> 0);
    assertThat(batchesRefused).isZero();

    offer(0, 200 * MILLI, partition -> 0);
    assertThat(batchesRefused).isPositive();
  }

  private void offer(int hotEvents, long micros, IntToLongFunction lagOf) {
    lags.clear();
    IntStream.range(0, PARTITIONS)
        .filter(partition -> lagOf.applyAsLong(partition) > 0)
        .forEach(partition -> lags.put(partition, lagOf.applyAsLong(partition)));
    List<String> keys =
        Stream.concat(
                IntStream.range(0, 1_800).mapToObj(i -> "merchant" + i),
                Stream.generate(() -> HOT).limit(hotEvents))
            .toList();
    EventWriter writer = new EventWriter(1024);
    keys.forEach(key -> writer.add(Event.authorization("an-event's-id", key, 1).withSent(1)));
    byte[] batch = writer.toBytes();
    for (long left = micros; left > 0; left -= 10 * MILLI) {
      world.runFor(10 * MILLI);
      if (steering.beginBatch(batch.length)) {
        judge(batch);
      } else {
        batchesRefused++;
      }
    }
  }

  private void judge(byte[] batch) {
    for (EventCursor event = new EventCursor(batch); event.next(); ) {
      Receipt.Refused refused = steering.judge(event);
      if (refused != null) {
        named.add(refused.busy());
      }
    }
    steering.endBatch();
  }
}
