package io.tidemark.simulator.client;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Kind;
import io.tidemark.result.KeyFilter;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Invents events: mostly plain, and often on or just beside one of the contract's boundaries. */
public final class EventGenerator {
  private static final List<String> DEVICES = Arrays.asList(null, "d1", "d" + "\u00e9".repeat(64));

  /** Their order is neither that of their lengths, nor that of UTF-16. */
  private static final List<String> TEXTS =
      List.of("", "b", "aa", "c\n", "\ufb01", "\ud83d\ude00", "\u00e9".repeat(128));

  private final World world;
  private final Settings settings;
  private final RandomDraws draws;
  private final List<String> keys;
  private final List<Event> invented = new ArrayList<>();
  private int heavyEvents;
  private Stamp lastStamp = new Stamp(0, 0);

  public EventGenerator(World world, int count, RandomDraws draws) {
    this.world = world;
    this.settings = world.layout().settings();
    this.draws = draws;
    keys = IntStream.range(0, count).mapToObj(EventGenerator::keyOf).toList();
  }

  /** Some are not ASCII, and some as wide as a key may be. */
  private static String keyOf(int number) {
    String key = "m" + number + (number % 4 == 3 ? "\u00e9" : "");
    return number % 8 == 2 ? key + "w".repeat(Event.MAX_KEY_BYTES - key.length()) : key;
  }

  /** The first keys are the busiest. */
  public String key() {
    return keys.get(draws.below(1 + draws.below(keys.size())));
  }

  /** A valid event for the node to stamp. */
  public Event plain() {
    String id = "e" + invented.size();
    Event event =
        draws.oneIn(2) ? Event.signal(id, key()) : Event.authorization(id, key(), amount());
    invented.add(
        event.withDevice(draws.pick(DEVICES)).withFields(fields()).withSent(world.nowMicros()));
    return invented.get(invented.size() - 1);
  }

  private List<@Nullable Object> fields() {
    List<@Nullable Object> values = new ArrayList<>();
    for (Field field : world.layout().schema().fields()) {
      values.add(
          draws.oneIn(3)
              ? null
              : switch (field.type()) {
                case STRING -> draws.pick(TEXTS);
                case BIGINT -> (Object) amount();
                case BOOLEAN -> (Object) (long) draws.below(2);
              });
    }
    return values;
  }

  /** Now and then with a copy that differs only in its fields. In one batch, both get one stamp. */
  Stream<Event> withTwin(Event event) {
    return event.fields().isEmpty() || !draws.oneIn(6)
        ? Stream.of(event)
        : Stream.of(event, event.withFields(fields()));
  }

  /** An event that stands for many. No signal has its key, so that it is cheap to check. */
  public Event heavy(int keyCount) {
    String id = "h" + heavyEvents++ + CostModel.FILLER;
    return Event.authorization(id, "h" + draws.below(keyCount), amount())
        .withSent(world.nowMicros());
  }

  /** An event whose own stamp starts at or after {@code fromMicros}. */
  Event stamped(long fromMicros) {
    long window = settings.windowOf(fromMicros) + settings.windowMicros();
    long width =
        draws.pick(
            List.of(
                0L,
                1L,
                settings.withinMicros(),
                settings.maxUncertaintyMicros(),
                draws.between(0, settings.maxUncertaintyMicros())));
    long edge =
        draws.pick(
            List.of(
                window,
                window - width,
                window - width / 2,
                lastStamp.latest() + settings.withinMicros(),
                lastStamp.earliest() - settings.withinMicros() - width,
                lastStamp.midpoint() + settings.withinMicros() - width / 2,
                lastStamp.earliest() + settings.withinMicros() - width));
    long earliest = edge + draws.between(-1, 1);
    if (earliest < fromMicros || earliest > world.nowMicros() + 50 * Micros.MILLI) {
      earliest = draws.between(fromMicros, Math.max(fromMicros, world.nowMicros()));
    }
    lastStamp = new Stamp(earliest, earliest + width);
    return plain().withStamp(lastStamp);
  }

  /** Another copy of an event, perhaps of one long past, and perhaps with other content. */
  Event copy() {
    Event first = earlier();
    boolean differs = draws.oneIn(2);
    long amount = differs && first.kind() == Kind.AUTHORIZATION ? amount() : first.amount();
    String device = differs ? draws.pick(DEVICES) : first.device();
    return new Event(
        first.id(),
        first.key(),
        first.kind(),
        amount,
        device,
        first.sent(),
        null,
        differs ? fields() : first.fields());
  }

  /**
   * One of a few ids that get a new {@code sent} each time, and so count again after a long
   * silence. It is read from some node's clock, so a node whose clock is far off saves events too.
   */
  Event careless() {
    int id = draws.below(30);
    Stamp clock = world.machine(id % world.machines().size()).clock().read();
    return Event.authorization("c" + id, keys.get(0), amount()).withSent(clock.midpoint());
  }

  /** An event that must be refused. */
  Event invalid() {
    long now = world.nowMicros();
    long far = settings.horizonMicros() + Micros.SECOND;
    Event event = Event.authorization("bad" + now, key(), 1);
    if (!world.layout().schema().fields().isEmpty() && draws.oneIn(4)) {
      return event
          .withSent(now)
          .withFields(List.of(draws.pick(List.<Object>of(7L, "x".repeat(257), "\ud83d"))));
    }
    return switch (draws.below(9)) {
      case 0 -> Event.signal("", key()).withSent(now);
      case 1 -> Event.signal("long", "k".repeat(Event.MAX_KEY_BYTES + 1)).withSent(now);
      case 2 -> event.withDevice("line\nbreak").withSent(now);
      case 3 ->
          Event.authorization("huge", key(), draws.pick(1, -1) * Event.AMOUNT_LIMIT).withSent(now);
      case 4 -> event.withStamp(new Stamp(now, now + settings.maxUncertaintyMicros() + 1));
      case 5 -> event.withStamp(new Stamp(now - far, now - far));
      case 6 -> event.withStamp(new Stamp(now + 1000 * far, now + 1000 * far));
      case 7 -> event;
      default -> event.withSent(now + draws.pick(1000, -1) * far);
    };
  }

  /** Most often a recent one. */
  Event earlier() {
    return invented.isEmpty()
        ? plain()
        : invented.get(invented.size() - (int) draws.roughly(1, invented.size()));
  }

  /** One of the last few, without a draw of its own. It may not have been sent yet. */
  Optional<Event> recent(RandomDraws other) {
    return invented.isEmpty()
        ? Optional.empty()
        : Optional.of(
            invented.get(invented.size() - (int) other.roughly(1, Math.min(64, invented.size()))));
  }

  KeyFilter filter() {
    return switch (draws.below(3)) {
      case 0 -> KeyFilter.ALL;
      case 1 -> KeyFilter.only(Stream.of(key(), key()).distinct().toList());
      default -> new KeyFilter(draws.below(3), 3, List.of(key()));
    };
  }

  private long amount() {
    return draws.oneIn(20) ? Event.AMOUNT_LIMIT - 1 : draws.between(-5_000, 20_000);
  }
}
