package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
  private static final int IDS = 16_000;

  private final TestPartition partition = new TestPartition(Settings.DEFAULTS, new TableHash(1));
  private final RecentIds ids = partition.state.ids;

  private static List<Event> events(IntStream numbers, long timeMicros) {
    return numbers
        .mapToObj(
            n ->
                (n % 3 == 0 ? Event.signal("a" + n, "m") : Event.authorization("a" + n, "m", n))
                    .withDevice("d" + n % 100)
                    .withStamp(new Stamp(timeMicros + n / 5, timeMicros + n / 5)))
        .toList();
  }

  @Test
  void eachSliceFreesItsPartAndEveryResendIsStillDropped() throws IOException {
    partition.take(events(IntStream.range(0, IDS), 0)).spillPages();
    var totals = partition.totals(0).of("m");
    long allBytes = ids.heapBytes();

    for (int slice = 0; slice < 16; slice++) {
      long before = ids.heapBytes();
      partition.spillIds(allBytes / 10);
      assertThat(before - ids.heapBytes()).isBetween(allBytes / 40, allBytes / 5);

      // Few to a page are read by row, and many with their whole page.
      int step = slice % 2 == 0 ? 400 : 16;
      partition.take(events(IntStream.iterate(slice, n -> n < IDS, n -> n + step), 5_000));
      partition.readAll();
      assertThat(partition.totals(0).of("m")).isEqualTo(totals);
    }
    assertThat(ids.spillableBytes()).isEqualTo(ids.table().heapBytes());
  }

  @Test
  void aTableThatWasSpilledInPartGoesWhenItsIdsExpire() throws IOException {
    partition.take(events(IntStream.range(0, IDS), 0)).spillIds(ids.heapBytes() / 10);

    ids.expireBefore(Micros.SECOND);

    assertThat(ids.heapBytes()).isZero();
  }
}
