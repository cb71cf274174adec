package io.tidemark.bench.check;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.ReceiptLog;
import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Makes the events near a window again, each under the stamp that the receipt log has for it. */
final class EventRegenerator {
  private final TrafficModel traffic;
  private final Settings settings;
  private final ReceiptLog receiptLog;
  private final TrueTime trueTime;
  private final Long2ObjectMap<CopyStamp> singles;
  private final NavigableMap<Long, LongArrayList> singlesBySecond = new TreeMap<>();

  /** The furthest that a signal can lie outside a window and still pair into it. */
  private final long marginMicros;

  EventRegenerator(TrafficModel traffic, ReceiptLog receiptLog, TrueTime trueTime) {
    this.traffic = traffic;
    this.receiptLog = receiptLog;
    this.trueTime = trueTime;
    settings = traffic.plan().settings();
    marginMicros = settings.maxUncertaintyMicros() / 2 + settings.withinMicros() + 1;
    singles = receiptLog.countingSingles();
    singles.forEach(
        (serial, copy) ->
            singlesBySecond
                .computeIfAbsent(copy.earliest() / Micros.SECOND, second -> new LongArrayList())
                .add(serial));
  }

  /** Shows each merchant once, with all its events that can bear on the window. */
  void byMerchant(long window, BiConsumer<Integer, List<CountedEvent>> visitor) {
    EventBuffer near = new EventBuffer(window);
    GeneratedEvent draw = new GeneratedEvent(traffic);
    for (int next = 0; next < Workload.REGIONS; next++) {
      int region = next;
      receiptLog.slotsTouching(
          region,
          near.fromMicros,
          near.toMicros,
          slot -> traffic.walk(region, slot, draw, near::addUnderBatchStamp));
    }
    long firstSecond = (near.fromMicros - settings.maxUncertaintyMicros()) / Micros.SECOND;
    for (LongArrayList serials :
        singlesBySecond.subMap(firstSecond, true, near.toMicros / Micros.SECOND, true).values()) {
      serials.forEach((long serial) -> near.add(draw.at(serial), singles.get(serial)));
    }
    near.group(visitor);
  }

  /** Keeps numbers rather than objects until a merchant's turn comes, to spare the collector. */
  private final class EventBuffer {
    private static final int FIELDS = 4;

    private final long startMicros;
    private final long endMicros;
    private final long fromMicros;
    private final long toMicros;
    private final LongArrayList fields = new LongArrayList();
    private final LongArrayList merchantThenPlace = new LongArrayList();

    EventBuffer(long window) {
      startMicros = window;
      endMicros = window + settings.windowMicros();
      fromMicros = startMicros - marginMicros;
      toMicros = endMicros + marginMicros;
    }

    void addUnderBatchStamp(GeneratedEvent event) {
      CopyStamp copy = receiptLog.sharedCopy(event);
      if (copy != null
          && matters(event, copy)
          && event.role() == EventCase.PLAIN
          && !singles.containsKey(event.serial())) {
        add(event, copy);
      }
    }

    void add(GeneratedEvent event, CopyStamp copy) {
      if (matters(event, copy)) {
        merchantThenPlace.add((long) event.merchant() << 32 | merchantThenPlace.size());
        fields.add(event.serial());
        fields.add(copy.earliest());
        fields.add(copy.latest());
        fields.add(trueTime.of(copy));
      }
    }

    private boolean matters(GeneratedEvent event, CopyStamp copy) {
      return event.isSignal()
          ? copy.touches(fromMicros, toMicros)
          : copy.earliest() < endMicros && copy.latest() >= startMicros;
    }

    void group(BiConsumer<Integer, List<CountedEvent>> visitor) {
      long[] order = merchantThenPlace.toLongArray();
      Arrays.sort(order);
      GeneratedEvent draw = new GeneratedEvent(traffic);
      for (int i = 0; i < order.length; ) {
        int merchant = (int) (order[i] >> 32);
        List<CountedEvent> events = new ArrayList<>();
        for (; i < order.length && order[i] >> 32 == merchant; i++) {
          events.add(counted(draw, (int) order[i] * FIELDS));
        }
        visitor.accept(merchant, events);
      }
    }

    private CountedEvent counted(GeneratedEvent draw, int place) {
      GeneratedEvent event = draw.at(fields.getLong(place));
      return new CountedEvent(
          event.serial(),
          event.isSignal(),
          event.amount(),
          settings.matchDevice() ? event.device() : 0,
          fields.getLong(place + 1),
          fields.getLong(place + 2),
          fields.getLong(place + 3));
    }
  }
}
