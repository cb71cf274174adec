package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.event.Event;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  private static final int ROWS = 40;

  @Test
  void anyRangeOfRowsReadsAsItWasWritten() throws DamagedException {
    for (int seed = 0; seed < 30; seed++) {
      List<Event> events = mixedEvents(new Random(seed));
      EventPage page = EventPage.of(events);
      WireWriter out = new WireWriter();
      new PageCodec(List.of(PageView.of(0, 0, page))).write(page, new int[0], out);

      for (int first = 0; first < ROWS; first++) {
        for (int end = first + 1; end <= ROWS; end++) {
          EventColumns read = new EventColumns();
          PageCodec.read(out.toBytes(), ROWS, first, end, ByteColumn::new, read);
          assertThat(IntStream.range(0, read.count()).mapToObj(read::event).toList())
              .isEqualTo(events.subList(first, end));
        }
      }
    }
  }

  /** Ids of one form or of several, and devices on none, some or all. */
  private static List<Event> mixedEvents(Random random) {
    int forms = 1 + random.nextInt(4);
    int withDevice = random.nextInt(3);
    List<Event> events = new ArrayList<>();
    for (int row = 0; row < ROWS; row++) {
      String id =
          switch (random.nextInt(forms)) {
            case 0 -> "payment-" + (1000 + row);
            case 1 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 2 -> Long.toString(random.nextLong() >>> 1 + random.nextInt(60));
            default -> "x".repeat(1 + random.nextInt(20));
          };
      String key = "m" + random.nextInt(1 << random.nextInt(12));
      Event event =
          random.nextInt(3) == 0
              ? Event.signal(id, key)
              : Event.authorization(id, key, random.nextInt(20_000));
      long time = 1_000 * (row / 5);
      event = event.withStamp(new Stamp(time, time + 10));
      events.add(random.nextInt(2) < withDevice ? event.withDevice("d" + 7 * row) : event);
    }
    return events;
  }
}
