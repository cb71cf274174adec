package io.tidemark.server.http.operate;

import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.runtime.Caller;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures how long after its end each window's totals are final, as a subscriber at this node sees
 * it. It starts when somebody first looks. Use it only on the node's loop.
 */
public final class TimeToFinal {
  record Sample(long window, long micros) {}

  private static final int RECENT = 120;

  private final EngineGateway engine;
  private final long window;
  private final Deque<Sample> recent = new ArrayDeque<>();
  private final Histogram histogram =
      Histogram.builder()
          .name("tidemark_time_to_final_seconds")
          .help("From a window's end until this node has final totals for one partition.")
          .classicOnly()
          .withoutExemplars()
          .classicUpperBounds(0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1, 1.5, 2, 5, 10, 30, 120)
          .build();
  private boolean watching;

  public TimeToFinal(EngineGateway engine) {
    this.engine = engine;
    this.window = engine.settings().windowMicros();
  }

  /** Any thread may read it. */
  Histogram histogram() {
    return histogram;
  }

  List<Sample> recent() {
    watch();
    return List.copyOf(recent);
  }

  void watch() {
    long frontier = engine.status().frontier();
    if (!watching && EngineGateway.isKnown(frontier)) {
      watching = true;
      await(engine.settings().windowOf(frontier));
    }
  }

  private void await(long fromMicros) {
    int partition = IntStream.of(engine.layout().partitionsOf(engine.self())).findFirst().orElse(0);
    Query query =
        new Query.Finals(partition, fromMicros, Stage.TOTALS_FINAL, KeyFilter.only(List.of()));
    engine.reads(Caller.ANYONE).ask(query, Micros.NEVER, answer -> onAnswer(fromMicros, answer));
  }

  private void onAnswer(long fromMicros, Answer answer) {
    if (!(answer instanceof Answer.Blocks blocks)) {
      watching = false;
      return;
    }
    long now = engine.status().nowMicros();
    long first = Math.max(fromMicros, blocks.nextMicros() - RECENT * window);
    for (long start = first;
        start < blocks.nextMicros() && EngineGateway.isKnown(now);
        start += window) {
      record(new Sample(start, Math.max(0, now - start - window)));
    }
    await(blocks.nextMicros());
  }

  private void record(Sample sample) {
    histogram.observe((double) sample.micros() / Micros.SECOND);
    recent.add(sample);
    if (recent.size() > RECENT) {
      recent.remove();
    }
  }
}
