package io.tidemark.server.transport;

import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Wakes links when their delayed messages are due. Links that are due together share a timer. */
final class DelayLine {
  private static final long TICK = 500;

  private final Loop loop;
  private final Map<Long, List<Link>> waiting = new HashMap<>();

  DelayLine(Loop loop) {
    this.loop = loop;
  }

  /** To the nearest tick, so that the mean delay stays true. */
  static long round(long time) {
    return Math.floorDiv(time + TICK / 2, TICK) * TICK;
  }

  void add(Link link, long now, long due) {
    List<Link> links = waiting.get(due);
    if (links == null) {
      links = new ArrayList<>();
      waiting.put(due, links);
      loop.schedule(due - now, () -> waiting.remove(due).forEach(ready -> ready.release(due)));
    }
    links.add(link);
  }
}
