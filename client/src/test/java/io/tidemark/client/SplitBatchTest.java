package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.binary.ReceiptCodec;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SplitBatchTest {
  private final Random random = new Random(1);

  @Test
  void eachEventIsInOnePartUnchangedAndGetsItsOwnReceipt() {
    for (int round = 0; round < 500; round++) {
      List<Event> events = randomEvents();
      EventWriter run = new EventWriter(64);
      events.forEach(run::add);
      List<Receipts> outcomes = new ArrayList<>();
      Receipt[] given = new Receipt[events.size()];

      for (SplitBatch.Part part :
          SplitBatch.split(run.toBytes(), events.size(), randomLines(), outcomes::add)) {
        Receipt usual = randomReceipt();
        Map<Integer, Receipt> exceptions = new HashMap<>();
        EventCursor cursor = new EventCursor(part.run);
        for (int i = 0; cursor.next(); i++) {
          Event event = cursor.toEvent();
          int position = Integer.parseInt(event.id());
          assertThat(event).isEqualTo(events.get(position));
          assertThat(given[position]).isNull();
          if (random.nextBoolean()) {
            exceptions.put(i, randomReceipt());
          }
          given[position] = exceptions.getOrDefault(i, usual);
        }
        part.onSettled(overTheWire(new Receipts(usual, exceptions)));
      }

      assertThat(outcomes).hasSize(1);
      assertThat(outcomes.get(0).toArray(events.size())).containsExactly(given);
    }
  }

  /** Each id is its position, and the first key is busy. */
  private List<Event> randomEvents() {
    List<Event> events = new ArrayList<>();
    for (int position = 0, count = 1 + random.nextInt(60); position < count; position++) {
      String key = "k" + (position == 0 ? 0 : random.nextInt(8));
      Event event = Event.authorization(String.valueOf(position), key, random.nextInt(999));
      event = random.nextBoolean() ? event.withSent(random.nextInt(3)) : event;
      events.add(random.nextBoolean() ? event.withStamp(new Stamp(random.nextInt(2), 5)) : event);
    }
    return events;
  }

  private BusyLines randomLines() {
    BusyLines lines = new BusyLines(new InFlightLimiterTest.ManualLoop(), () -> 4, 100);
    for (BusyKeys busy :
        List.of(
            new BusyKeys(random.nextInt(4), null),
            new BusyKeys(0, "k0"),
            new BusyKeys(0, "k" + random.nextInt(8)))) {
      lines.learn(refusalOf(busy), busy);
    }
    return lines;
  }

  /** Refusals that name different keys have the same bytes. */
  private Receipt randomReceipt() {
    return switch (random.nextInt(4)) {
      case 0 -> new Receipt.Saved(new Stamp(random.nextInt(3), 5));
      case 1 -> new Receipt.Refused(Refusal.OVERLOADED, "Busy.");
      default -> refusalOf(new BusyKeys(0, "k" + random.nextInt(3)));
    };
  }

  private static Receipt.Refused refusalOf(BusyKeys busy) {
    return new Receipt.Refused(Refusal.OVERLOADED, "Busy.", busy);
  }

  private static Receipts overTheWire(Receipts receipts) {
    WireWriter out = new WireWriter(64);
    ReceiptCodec.write(out, receipts);
    return ReceiptCodec.read(new WireReader(out.toBytes()));
  }
}
