package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws events whose stamps lie on, and a microsecond beside, every boundary of the contract. */
final class EdgeCases {
  private final Settings settings;
  private final SplittableRandom random;
  private final List<Event> events = new ArrayList<>();

  private EdgeCases(Settings settings, long seed) {
    this.settings = settings;
    this.random = new SplittableRandom(seed);
  }

  static List<Event> draw(Settings settings, long seed, int keys, int eventsPerKey) {
    EdgeCases cases = new EdgeCases(settings, seed);
    for (int key = 0; key < keys; key++) {
      int first = cases.events.size();
      for (int i = 0; i < eventsPerKey; i++) {
        cases.events.add(cases.next("m" + key, first));
      }
    }
    return cases.events;
  }

  /** A time at which all windows of these events are final. */
  static long end(Settings settings, List<Event> events) {
    long last = events.stream().mapToLong(event -> event.stamp().latest()).max().orElseThrow();
    return settings.windowOf(last + settings.withinMicros()) + 2 * settings.windowMicros();
  }

  private Event next(String key, int first) {
    if (events.size() == first) {
      return fresh(key, atWindowEdge());
    }
    Event other = events.get(random.nextInt(first, events.size()));
    return switch (random.nextInt(6)) {
      case 0 -> fresh(key, atWindowEdge());
      case 1 -> fresh(key, other.stamp());
      case 2, 3 -> fresh(key, atEdgeOfGrade(other.stamp()));
      default -> copyOf(other);
    };
  }

  private Event fresh(String key, Stamp stamp) {
    // Ids are often reused, by the other kind and by other keys too.
    String id = "e" + random.nextInt(events.size() + 20) + "x".repeat((int) oneOf(0, 0, 0, 55));
    return event(id, key, random.nextBoolean() ? Kind.SIGNAL : Kind.AUTHORIZATION, stamp);
  }

  private Event copyOf(Event other) {
    long gap =
        oneOf(
            0,
            0,
            settings.windowMicros() / 2,
            settings.horizonMicros(),
            2 * settings.horizonMicros(),
            2 * settings.horizonMicros());
    long earliest = other.stamp().earliest() + beside(gap * oneOf(-1, 1));
    Stamp stamp = new Stamp(earliest, earliest + oneOf(other.stamp().uncertainty(), width()));
    return random.nextBoolean()
        ? other.withStamp(stamp)
        : event(other.id(), other.key(), other.kind(), stamp);
  }

  private Event event(String id, String key, Kind kind, Stamp stamp) {
    long amount =
        kind == Kind.SIGNAL
            ? 0
            : oneOf(0, 7, -7, random.nextLong(Event.AMOUNT_LIMIT)) * oneOf(1, 1, -1);
    String device = random.nextInt(3) == 0 ? null : "d" + random.nextInt(2);
    return new Event(id, key, kind, amount, device, null, stamp);
  }

  private Stamp atWindowEdge() {
    long edge =
        beside(settings.windowOf(World.EPOCH_MICROS) + random.nextInt(3) * settings.windowMicros());
    long width = width();
    long earliest = edge - oneOf(0, width / 2, width, random.nextLong(settings.windowMicros()));
    return new Stamp(earliest, earliest + width);
  }

  private Stamp atEdgeOfGrade(Stamp other) {
    long width = width();
    long within = settings.withinMicros();
    long earliest =
        beside(
            oneOf(
                other.latest() + within,
                other.earliest() - within - width,
                other.midpoint() + within - width / 2,
                other.midpoint() - within - width / 2,
                other.latest() - within,
                other.earliest() + within - width));
    return new Stamp(earliest, earliest + width);
  }

  private long width() {
    long within = settings.withinMicros();
    long most = settings.maxUncertaintyMicros();
    long width =
        oneOf(
            0, 1, within / 2, beside(within), beside(2 * within), random.nextLong(most + 1), most);
    return Math.max(0, Math.min(width, most));
  }

  private long beside(long value) {
    return value + random.nextInt(-1, 2);
  }

  private long oneOf(long... values) {
    return values[random.nextInt(values.length)];
  }
}
