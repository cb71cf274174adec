package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventListsTest {
  /** In the list's order. Many share a stamp, and each id has an event of both kinds. */
  private static List<Event> events(int ids) {
    List<Event> events = new ArrayList<>();
    for (int n = 0; n < ids; n++) {
      events.add(authorization("e" + (1000 + n), 5, 100 + n / 100, 200 + n / 10));
      events.add(signal("e" + (1000 + n), 100 + n / 100, 200 + n / 10));
    }
    return events;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 64, 300, 599, 600})
  void ownersTakeTurnsAtThePagesAndGiveEachEventOnce(int limit) {
    List<Event> events = events(300);
    List<OwnerFixture> owners =
        List.of(
            new OwnerFixture(1, Settings.DEFAULTS, 64 << 20, events),
            new OwnerFixture(2, Settings.DEFAULTS, 1 << 20, events));
    owners.forEach(owner -> owner.settle(ms(5_000)));
    Query.Events query = new Query.Events(owners.get(0).partitionOf(KEY), KEY, ms(0), limit);

    for (int start = 0; start < events.size(); start += limit) {
      Answer.Events page = owners.get(start / limit % 2).ask(query, Answer.Events.class);
      int end = Math.min(events.size(), start + limit);
      assertThat(page.isFinal()).isTrue();
      assertThat(page.events()).isEqualTo(events.subList(start, end));
      assertThat(page.next() == null).isEqualTo(end == events.size());
      query = query.after(page.next());
    }
  }

  @Test
  void aProvisionalPageIsNotRememberedOnceMoreEventsHaveCome() {
    List<Event> events =
        List.of(
            signal("a", 1, 1),
            signal("b", 2, 2),
            signal("c", 3, 3),
            signal("d", 4, 4),
            signal("e", 900, 900));
    OwnerFixture owner = new OwnerFixture(events);
    owner.settle(ms(500), ms(500));
    Query.Events first = new Query.Events(owner.partitionOf(KEY), KEY, ms(0), 1);
    String cursor = owner.ask(first, Answer.Events.class).next();
    assertThat(owner.ask(first.after(cursor), Answer.Events.class).isFinal()).isFalse();

    owner.settle(ms(5_000));

    assertThat(owner.ask(new Query.Events(first.partition(), KEY, ms(0), 9, cursor), 0))
        .isEqualTo(new Answer.Events(true, events.subList(1, 5)));
  }

  @Test
  void aCursorIsRefusedIfItWasAlteredOrIsForAnotherWindow() {
    OwnerFixture owner = new OwnerFixture(events(2));
    owner.settle(ms(5_000));
    Query.Events first = new Query.Events(owner.partitionOf(KEY), KEY, ms(0), 1);
    String cursor = owner.ask(first, Answer.Events.class).next();

    assertThat(
            List.of(
                first.after("!"),
                first.after(""),
                first.after(cursor.substring(0, 8)),
                new Query.Events(first.partition(), KEY, ms(1_000), 1, cursor)))
        .allSatisfy(query -> assertThat(owner.ask(query, 0)).isInstanceOf(Answer.Invalid.class));
  }
}
