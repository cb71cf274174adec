package io.tidemark.host;

import io.tidemark.event.Refusal;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** One node's counts. Any thread may add and read. */
public final class Counters {
  private final Milestones milestones = new Milestones();
  private final LongAdder[] counts = adders(Counter.values().length);
  private final LongAdder[] refusals = adders(Refusal.values().length);
  private volatile ObjLongConsumer<Latency> watcher = (latency, micros) -> {};

  /** Latencies are kept only by their watcher. */
  public void watchLatencies(ObjLongConsumer<Latency> watcher) {
    this.watcher = watcher;
  }

  public void observe(Latency latency, long micros) {
    watcher.accept(latency, micros);
  }

  public Milestones milestones() {
    return milestones;
  }

  public void add(Counter counter, long amount) {
    counts[counter.ordinal()].add(amount);
  }

  public void add(Refusal refusal, long amount) {
    refusals[refusal.ordinal()].add(amount);
  }

  public long get(Counter counter) {
    return counts[counter.ordinal()].sum();
  }

  public long get(Refusal refusal) {
    return refusals[refusal.ordinal()].sum();
  }

  private static LongAdder[] adders(int count) {
    return IntStream.range(0, count).mapToObj(i -> new LongAdder()).toArray(LongAdder[]::new);
  }
}
