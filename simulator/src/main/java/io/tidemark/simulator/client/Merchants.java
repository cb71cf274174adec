package io.tidemark.simulator.client;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.KeyFilter;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.world.Costs;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Invents events: mostly plain, and often on or just beside one of the contract's boundaries. */
public final class Merchants {
  private static final List<String> DEVICES = Arrays.asList(null, "d1", "d2");

  private final World world;
  private final Settings settings;
  private final Dice dice;
  private final List<String> keys;
  private final List<Event> invented = new ArrayList<>();
  private int heavyEvents;
  private Stamp lastStamp = new Stamp(0, 0);

  public Merchants(World world, int count, Dice dice) {
    this.world = world;
    this.settings = world.layout().settings();
    this.dice = dice;
    keys = IntStream.range(0, count).mapToObj(i -> "m" + i).toList();
  }

  /** The first keys are the busiest. */
  public String key() {
    return keys.get(dice.below(1 + dice.below(keys.size())));
  }

  /** A valid event for the node to stamp. */
  public Event plain() {
    String id = "e" + invented.size();
    Event event =
        dice.oneIn(2) ? Event.signal(id, key()) : Event.authorization(id, key(), amount());
    invented.add(event.withDevice(dice.pick(DEVICES)).withSent(world.now()));
    return invented.get(invented.size() - 1);
  }

  /** An event that stands for many. No signal has its key, so that it is cheap to check. */
  public Event heavy(int keyCount) {
    String id = "h" + heavyEvents++ + Costs.FILLER;
    return Event.authorization(id, "h" + dice.below(keyCount), amount()).withSent(world.now());
  }

  /** An event whose own stamp starts at or after {@code from}. */
  Event stamped(long from) {
    long window = settings.windowOf(from) + settings.window();
    long width =
        dice.pick(
            List.of(
                0L,
                1L,
                settings.within(),
                settings.maxUncertainty(),
                dice.between(0, settings.maxUncertainty())));
    long edge =
        dice.pick(
            List.of(
                window,
                window - width,
                window - width / 2,
                lastStamp.latest() + settings.within(),
                lastStamp.earliest() - settings.within() - width,
                lastStamp.midpoint() + settings.within() - width / 2,
                lastStamp.earliest() + settings.within() - width));
    long earliest = edge + dice.between(-1, 1);
    if (earliest < from || earliest > world.now() + 50 * Micros.MILLI) {
      earliest = dice.between(from, Math.max(from, world.now()));
    }
    lastStamp = new Stamp(earliest, earliest + width);
    return plain().withStamp(lastStamp);
  }

  /** Another copy of an event, perhaps of one long past, and perhaps with other content. */
  Event copy() {
    Event first = earlier();
    boolean differs = dice.oneIn(2);
    long amount = differs && first.kind() == Kind.AUTHORIZATION ? amount() : first.amount();
    String device = differs ? dice.pick(DEVICES) : first.device();
    return new Event(first.id(), first.key(), first.kind(), amount, device, first.sent(), null);
  }

  /** One of a few ids that come without {@code sent}, and so count again after a long silence. */
  Event careless() {
    return Event.authorization("c" + dice.below(30), keys.get(0), amount());
  }

  /** An event that must be refused. */
  Event invalid() {
    long now = world.now();
    long far = settings.horizon() + Micros.SECOND;
    Event event = Event.authorization("bad" + now, key(), 1);
    return switch (dice.below(8)) {
      case 0 -> Event.signal("", key());
      case 1 -> Event.signal("long", "k".repeat(Event.MAX_NAME_LENGTH + 1));
      case 2 -> event.withDevice("line\nbreak");
      case 3 -> Event.authorization("huge", key(), dice.pick(1, -1) * Event.AMOUNT_LIMIT);
      case 4 -> event.withStamp(new Stamp(now, now + settings.maxUncertainty() + 1));
      case 5 -> event.withStamp(new Stamp(now - far, now - far));
      case 6 -> event.withStamp(new Stamp(now + 1000 * far, now + 1000 * far));
      default -> event.withSent(now + dice.pick(1000, -1) * far);
    };
  }

  /** Most often a recent one. */
  Event earlier() {
    return invented.isEmpty()
        ? plain()
        : invented.get(invented.size() - (int) dice.roughly(1, invented.size()));
  }

  KeyFilter filter() {
    return switch (dice.below(3)) {
      case 0 -> KeyFilter.ALL;
      case 1 -> KeyFilter.only(Stream.of(key(), key()).distinct().toList());
      default -> new KeyFilter(dice.below(3), 3, List.of(key()));
    };
  }

  private long amount() {
    return dice.oneIn(20) ? Event.AMOUNT_LIMIT - 1 : dice.between(-5_000, 20_000);
  }
}
