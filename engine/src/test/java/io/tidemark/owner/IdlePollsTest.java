package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Host;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One token holds many long polls while events flow. Work is counted in the calls that partitions
 * make to their loops, for the time or for a timer. Each look at a poll for changes makes some.
 */
class IdlePollsTest {
  private static final long START = 1_800_000_000 * Micros.SECOND;
  private static final long STEP_MICROS = 10 * Micros.MILLI;
  private static final long WAIT_MICROS = 60 * Micros.SECOND;
  private static final String KEY = "busy";

  private long loopCalls;
  private long fedBefore = START;
  private final List<Event> events =
      IntStream.range(0, 1_000)
          .mapToObj(n -> Event.authorization("e" + n, KEY, 1).withStamp(stampOfStep(n)))
          .toList();
  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.DEFAULTS, 64 << 20, events, this::spyOn);
  private final int partition = fixture.partitionOf(KEY);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moreIdlePollsForChangesCauseNoMoreWorkInASecond(boolean withPairs) {
    Query idle = new Query.Changes(partition, 0, KeyFilter.only(List.of("absent")), withPairs);

    long withFew = workInASecondAfterAdding(1_000, idle);
    long withMany = workInASecondAfterAdding(3_000, idle);

    assertThat(withFew).isBetween(1_000L, 100_000L);
    assertThat(withMany).isLessThan(withFew * 3 / 2);
  }

  @Test
  void idlePollsSlowOnlyTheirOwnTokenAndAreStillAnsweredWhenTheirEventComes() {
    workInASecondAfterAdding(5_000, lookUp("never"));
    List<Answer> floods = new ArrayList<>();
    fixture.owner.ask(lookUp("e250"), "flood", WAIT_MICROS, floods::add);
    List<Answer> modests = fixture.askLater(lookUp("e250"), WAIT_MICROS);

    feedUntil(stampOfStep(250).latest() + fixture.settings.withinMicros() + 5 * STEP_MICROS);
    assertThat(modests).singleElement().isInstanceOf(Answer.Found.class);

    feedUntil(fedBefore + 30 * STEP_MICROS);
    assertThat(floods).isEqualTo(modests);
  }

  @Test
  void aFinalIsNotAnsweredBehindAllOfAnotherTokensPollsForIt() {
    feedUntil(START + 10 * STEP_MICROS);
    Query finals = new Query.Finals(partition, START, Stage.FINAL, KeyFilter.only(List.of(KEY)));
    List<String> answered = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      fixture.owner.ask(finals, "flood", WAIT_MICROS, answer -> answered.add("flood"));
    }
    fixture.owner.ask(finals, "modest", WAIT_MICROS, answer -> answered.add("modest"));

    feedUntil(START + 2 * Micros.SECOND);

    assertThat(answered).hasSize(5_001);
    assertThat(answered.indexOf("modest")).isLessThan(2);
  }

  private Query lookUp(String id) {
    return new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, id, null);
  }

  private long workInASecondAfterAdding(int polls, Query idle) {
    List<Answer> answers = new ArrayList<>();
    feedUntil(fedBefore + STEP_MICROS);
    for (int i = 0; i < polls; i++) {
      fixture.owner.ask(idle, "flood", WAIT_MICROS, answers::add);
    }
    feedUntil(fedBefore + Micros.SECOND);
    loopCalls = 0;
    feedUntil(fedBefore + Micros.SECOND);
    assertThat(answers).isEmpty();
    return loopCalls;
  }

  private void feedUntil(long time) {
    while (fedBefore < time) {
      fedBefore += STEP_MICROS;
      fixture.feed().deliver(fedBefore, fedBefore, 1);
      fixture.world.runFor(STEP_MICROS);
    }
  }

  private static Stamp stampOfStep(int step) {
    return new Stamp(START + step * STEP_MICROS, START + step * STEP_MICROS);
  }

  private Host spyOn(Host host) {
    return proxy(
        Host.class,
        (self, method, args) -> {
          Object result = method.invoke(host, args);
          return method.getName().equals("ownerLoop") ? counting((Loop) result) : result;
        });
  }

  private Loop counting(Loop loop) {
    return proxy(
        Loop.class,
        (self, method, args) -> {
          assertThat(++loopCalls).as("work that has run away").isLessThan(2_000_000);
          return method.invoke(loop, args);
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
