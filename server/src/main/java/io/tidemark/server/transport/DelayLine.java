package io.tidemark.server.transport;

import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Wakes links when their delayed messages are due. Links that are due together share a timer. */
final class DelayLine {
  private static final long TICK_MICROS = 500;

  private final Loop loop;
  private final Map<Long, List<PeerLink>> waiting = new HashMap<>();

  DelayLine(Loop loop) {
    this.loop = loop;
  }

  /** To the nearest tick, so that the mean delay stays true. */
  static long round(long timeMicros) {
    return Math.floorDiv(timeMicros + TICK_MICROS / 2, TICK_MICROS) * TICK_MICROS;
  }

  void add(PeerLink link, long nowMicros, long dueMicros) {
    List<PeerLink> links = waiting.get(dueMicros);
    if (links == null) {
      links = new ArrayList<>();
      waiting.put(dueMicros, links);
      loop.schedule(
          dueMicros - nowMicros,
          () -> waiting.remove(dueMicros).forEach(ready -> ready.release(dueMicros)));
    }
    links.add(link);
  }
}
