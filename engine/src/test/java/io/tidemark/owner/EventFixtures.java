package io.tidemark.owner;

import io.tidemark.event.Event;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;

/** Events of one key, with times in milliseconds from the start. */
final class EventFixtures {
  static final String KEY = "m1";

  private EventFixtures() {}

  static long ms(long millis) {
    return World.EPOCH_MICROS + millis * Micros.MILLI;
  }

  static Event authorization(String id, long cents, long fromMillis, long toMillis) {
    return Event.authorization(id, KEY, cents).withStamp(new Stamp(ms(fromMillis), ms(toMillis)));
  }

  static Event signal(String id, long fromMillis, long toMillis) {
    return Event.signal(id, KEY).withStamp(new Stamp(ms(fromMillis), ms(toMillis)));
  }

  /** In each second, this many authorizations of one cent, each with a signal. */
  static List<Event> steady(int seconds, int perSecond) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < seconds * perSecond; i++) {
      long at = i * 1000L / perSecond;
      events.add(authorization("a" + i, 1, at, at));
      events.add(signal("s" + i, at, at));
    }
    return events;
  }
}
