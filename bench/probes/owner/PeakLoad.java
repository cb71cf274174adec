package io.tidemark.owner;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What one region's lanes bring an owner at the peak. One second of events is drawn, and then sent
 * again and again with new ids and later stamps.
 */
final class PeakLoad {
  /** What comes with one step of the frontier: for each partition, a batch from each lane. */
  record Message(long frontierMicros, List<List<SavedBatch>> batches) {}

  private static final int LANES = 6;
  private static final int MERCHANTS = 5_000_000;
  private static final int ALL_PARTITIONS = 12;

  /** A gateway stamps so many batches in a second, and a lane has eleven gateways. */
  private static final int STAMPS_PER_LANE = 11 * 125;

  private final List<Long> steps = new ArrayList<>();

  /** By step, partition and lane. */
  private final List<List<List<EventColumns>>> drawn = new ArrayList<>();

  private final SplittableRandom random;
  private final boolean hasDevices;
  private long second;
  private int step;

  /** The first partition also has {@code hotRate} events a second for one key. */
  PeakLoad(Layout layout, int partitions, double rate, double hotRate, long seed) {
    random = new SplittableRandom(seed);
    hasDevices = layout.settings().matchDevice();
    List<Event> sent = new ArrayList<>();
    for (long from = 0, until; from < Micros.SECOND; from = until) {
      until = FrontierSteps.after(layout, from);
      steps.add(until);
      List<List<EventColumns>> ofStep = new ArrayList<>();
      for (int partition = 0; partition < partitions; partition++) {
        List<EventColumns> lanes = new ArrayList<>();
        for (int lane = 0; lane < LANES; lane++) {
          double hot = partition == 0 ? hotRate : 0;
          lanes.add(draw(from, until, rate / LANES, hot / LANES, partition == 0 ? sent : null));
        }
        ofStep.add(lanes);
      }
      drawn.add(ofStep);
    }
  }

  private EventColumns draw(long from, long until, double rate, double hot, List<Event> sent) {
    EventColumns events = new EventColumns();
    int count = (int) ((rate + hot) * (until - from) / Micros.SECOND);
    int run = Math.max(1, (int) (rate + hot) / STAMPS_PER_LANE);
    Stamp stamp = null;
    for (int i = 0; i < count; i++) {
      if (i % run == 0) {
        long earliest = from + (until - from) * i / count;
        stamp = new Stamp(earliest, earliest + random.nextLong(12_000, 24_000));
      }
      Event event = event(random.nextDouble() * (rate + hot) < hot ? "hot" : merchant());
      if (sent != null && random.nextInt(100) == 0) {
        // Every hundredth is kept, and later sent again in the place of another.
        sent.add(event);
      } else if (sent != null && !sent.isEmpty() && random.nextInt(100) == 0) {
        event = sent.get(random.nextInt(sent.size()));
      }
      events.add(event.withStamp(stamp));
    }
    return events;
  }

  private Event event(String key) {
    String id = "evt_0000" + Long.toString(random.nextLong() >>> 2 | 1L << 62, 36);
    Event event =
        random.nextInt(10) == 0
            ? Event.authorization(id, key, random.nextInt(20_000))
            : Event.signal(id, key);
    return hasDevices ? event.withDevice("d" + random.nextInt(100_000)) : event;
  }

  /** Zipf's law with exponent 1, over one partition's share of the merchants. */
  private String merchant() {
    return "m" + (long) Math.pow(MERCHANTS, random.nextDouble()) / ALL_PARTITIONS;
  }

  /** Before {@code calmSeconds}, only one lane has events. */
  Message next(int calmSeconds) {
    List<List<SavedBatch>> batches =
        drawn.get(step).stream()
            .map(lanes -> lanes.stream().map(this::send).toList())
            .map(lanes -> second < calmSeconds ? lanes.subList(0, 1) : lanes)
            .toList();
    Message message = new Message(second * Micros.SECOND + steps.get(step), batches);
    step = (step + 1) % steps.size();
    second += step == 0 ? 1 : 0;
    return message;
  }

  private SavedBatch send(EventColumns events) {
    SavedBatch batch = SavedBatch.of(events);
    byte[] ids = events.ids().bytes();
    for (int i = 0; i < events.count(); i++) {
      events.earliest()[i] += Micros.SECOND;
      events.latest()[i] += Micros.SECOND;
      // These bytes spell the id's four zeros.
      ids[events.ids().start(i) + 4] = (byte) second;
      ids[events.ids().start(i) + 5] = (byte) (0x80 | second >> 8);
    }
    return batch;
  }
}
