package io.tidemark.bench.check;

import io.tidemark.bench.record.Copy;
import io.tidemark.bench.record.Ledger;
import io.tidemark.bench.traffic.Draw;
import io.tidemark.bench.traffic.Role;
import io.tidemark.bench.traffic.Traffic;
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

/** Makes the events near a window again, each under the stamp that the ledger has for it. */
final class Recount {
  private final Traffic traffic;
  private final Settings settings;
  private final Ledger ledger;
  private final TrueTime trueTime;
  private final Long2ObjectMap<Copy> singles;
  private final NavigableMap<Long, LongArrayList> singlesBySecond = new TreeMap<>();

  /** The furthest that a signal can lie outside a window and still pair into it. */
  private final long margin;

  Recount(Traffic traffic, Ledger ledger, TrueTime trueTime) {
    this.traffic = traffic;
    this.ledger = ledger;
    this.trueTime = trueTime;
    settings = traffic.plan().settings();
    margin = settings.maxUncertainty() / 2 + settings.within() + 1;
    singles = ledger.countingSingles();
    singles.forEach(
        (serial, copy) ->
            singlesBySecond
                .computeIfAbsent(copy.earliest() / Micros.SECOND, second -> new LongArrayList())
                .add(serial));
  }

  /** Shows each merchant once, with all its events that can bear on the window. */
  void byMerchant(long window, BiConsumer<Integer, List<Counted>> visitor) {
    Gathering near = new Gathering(window);
    Draw draw = new Draw(traffic);
    ledger.slotsTouching(
        near.from,
        near.to,
        slot -> {
          for (int region = 0; region < Workload.REGIONS; region++) {
            traffic.walk(region, slot, draw, near::addUnderBatchStamp);
          }
        });
    long firstSecond = (near.from - settings.maxUncertainty()) / Micros.SECOND;
    for (LongArrayList serials :
        singlesBySecond.subMap(firstSecond, true, near.to / Micros.SECOND, true).values()) {
      serials.forEach((long serial) -> near.add(draw.at(serial), singles.get(serial)));
    }
    near.group(visitor);
  }

  /** Keeps numbers rather than objects until a merchant's turn comes, to spare the collector. */
  private final class Gathering {
    private static final int FIELDS = 4;

    private final long start;
    private final long end;
    private final long from;
    private final long to;
    private final LongArrayList fields = new LongArrayList();
    private final LongArrayList merchantThenPlace = new LongArrayList();

    Gathering(long window) {
      start = window;
      end = window + settings.window();
      from = start - margin;
      to = end + margin;
    }

    void addUnderBatchStamp(Draw event) {
      Copy copy = ledger.batch(event.node(), event.tick());
      if (copy != null
          && matters(event, copy)
          && event.role() == Role.PLAIN
          && !singles.containsKey(event.serial())) {
        add(event, copy);
      }
    }

    void add(Draw event, Copy copy) {
      if (matters(event, copy)) {
        merchantThenPlace.add((long) event.merchant() << 32 | merchantThenPlace.size());
        fields.add(event.serial());
        fields.add(copy.earliest());
        fields.add(copy.latest());
        fields.add(trueTime.of(copy));
      }
    }

    private boolean matters(Draw event, Copy copy) {
      return event.isSignal()
          ? copy.earliest() <= to && copy.latest() >= from
          : copy.earliest() < end && copy.latest() >= start;
    }

    void group(BiConsumer<Integer, List<Counted>> visitor) {
      long[] order = merchantThenPlace.toLongArray();
      Arrays.sort(order);
      Draw draw = new Draw(traffic);
      for (int i = 0; i < order.length; ) {
        int merchant = (int) (order[i] >> 32);
        List<Counted> events = new ArrayList<>();
        for (; i < order.length && order[i] >> 32 == merchant; i++) {
          events.add(counted(draw, (int) order[i] * FIELDS));
        }
        visitor.accept(merchant, events);
      }
    }

    private Counted counted(Draw draw, int place) {
      Draw event = draw.at(fields.getLong(place));
      return new Counted(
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
