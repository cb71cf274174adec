package io.tidemark.bench.check;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FinalArrivals;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Saves what the generator sends, and works out finals from the bytes as the reference does. */
final class FakeCluster {
  final Observations seen;
  final List<ClockSpec> clocks;

  /** The copies that count. A test may tamper with them. */
  final List<Event> counted;

  private final Settings settings;

  FakeCluster(TrafficModel traffic) {
    seen = Observations.empty(traffic);
    settings = traffic.plan().settings();
    Workload workload = traffic.plan().workload();
    clocks = workload.clocks().draw(workload.nodes(), workload.seed());
    List<Event> saved = new ArrayList<>();
    WorkloadFixtures.batches(traffic).forEach(batch -> save(batch, saved));
    saved.sort(
        Comparator.<Event>comparingLong(e -> e.stamp().earliest())
            .thenComparingLong(e -> e.stamp().latest()));
    Set<String> ids = new HashSet<>();
    counted =
        saved.stream()
            .filter(event -> ids.add(event.id()))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Every 97th tick is saved late, as after a retry, and every 7th has a third of it late. */
  private void save(GeneratedBatch batch, List<Event> saved) {
    ClockSpec clock = clocks.get(batch.node());
    long reading =
        seen.plan().dueMicros(batch.tick())
            + clock.offset()
            + (batch.tick() % 97 == 0 ? 1_700_000 : 0);
    Stamp stamp = new Stamp(reading - clock.boundMicros(), reading + clock.boundMicros());
    List<Event> events = WorkloadFixtures.events(batch);
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      CopyStamp copy =
          event.stamp() == null
              ? new CopyStamp(stamp, batch.node())
              : new CopyStamp(event.stamp(), CopyStamp.NO_NODE);
      if (batch.sharesStamp(i) && batch.tick() % 7 == 0) {
        long wait = i % 3 == 0 ? 1_300_000 : 0;
        copy = new CopyStamp(stamp.earliest() + wait, stamp.latest() + wait, batch.node());
        seen.receiptLog()
            .savedPiece(batch.node(), batch.tick(), LongList.of(batch.serial(i)), copy);
      } else if (batch.sharesStamp(i)) {
        seen.receiptLog().savedBatch(batch.node(), batch.tick(), copy);
      } else if (batch.role(i).refusal() == null) {
        seen.receiptLog().savedSingle(batch.serial(i), copy);
      } else {
        continue;
      }
      saved.add(event.withStamp(new Stamp(copy.earliest(), copy.latest())));
    }
  }

  long trueTime(CopyStamp copy) {
    return TrueTime.UNKNOWN.of(copy)
        - (copy.node() == CopyStamp.NO_NODE ? 0 : clocks.get(copy.node()).offset());
  }

  /** Delivers every window to the subscribers from {@code first} up to {@code end}. */
  void deliver(ReceivedFinals finals, int first, int end) {
    Map<String, List<Event>> byKey = counted.stream().collect(Collectors.groupingBy(Event::key));
    for (long window = seen.plan().firstWindow();
        window <= seen.lastWindow();
        window += settings.windowMicros()) {
      ResultWriter out = new ResultWriter(1024);
      for (List<Event> events : byKey.values()) {
        write(events, window, out);
      }
      for (int subscriber = first; subscriber < end; subscriber++) {
        KeyFilter keys = new KeyFilter(subscriber, Workload.REGIONS, seen.traffic().busiestKeys());
        for (Stage stage : Observations.STAGES) {
          finals.keep(
              subscriber,
              stage,
              new ResultBlock(0, window, stage, true, out.toBytes()).filter(keys));
          seen.timeline(stage)
              .add(
                  window, new FinalArrivals.Arrival(1, window + 2 * settings.windowMicros(), 0, 0));
        }
      }
    }
  }

  private void write(List<Event> events, long window, ResultWriter out) {
    long end = window + settings.windowMicros();
    List<Event> touching =
        events.stream()
            .filter(e -> e.stamp().earliest() < end && e.stamp().latest() >= window)
            .toList();
    if (touching.isEmpty()) {
      return;
    }
    Predicate<Event> inside = e -> e.stamp().earliest() >= window && e.stamp().latest() < end;
    List<Event> filed =
        touching.stream().filter(e -> e.stamp().window(settings.windowMicros()) == window).toList();
    List<Event> authorizations =
        filed.stream().filter(e -> e.kind() == Kind.AUTHORIZATION).toList();
    byte[] key = events.get(0).key().getBytes(StandardCharsets.US_ASCII);
    out.totals(
        key,
        0,
        key.length,
        authorizations.size(),
        sum(filed, e -> true),
        sum(touching, inside.or(e -> e.amount() < 0)),
        sum(touching, inside.or(e -> e.amount() > 0)),
        filed.size() - authorizations.size());
    long[] graded = new long[4];
    authorizations.forEach(
        a ->
            events.stream()
                .filter(s -> s.kind() == Kind.SIGNAL && Objects.equals(s.device(), a.device()))
                .forEach(s -> graded[grade(a.stamp(), s.stamp())]++));
    out.pairs(graded[0], graded[0] + graded[1], graded[0] + graded[1] + graded[2], 1);
  }

  private int grade(Stamp a, Stamp s) {
    if (Math.max(s.latest() - a.earliest(), a.latest() - s.earliest()) <= settings.withinMicros()) {
      return 0;
    }
    if (Math.abs(a.midpoint() - s.midpoint()) <= settings.withinMicros()) {
      return 1;
    }
    return Math.max(s.earliest() - a.latest(), a.earliest() - s.latest()) <= settings.withinMicros()
        ? 2
        : 3;
  }

  private static long sum(List<Event> events, Predicate<Event> which) {
    return events.stream().filter(which).mapToLong(Event::amount).sum();
  }
}
