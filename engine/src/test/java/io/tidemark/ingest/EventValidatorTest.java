package io.tidemark.ingest;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventValidatorTest {
  private static final long NOW = 1_800_000_000 * SECOND;
  private static final Stamp CLOCK = new Stamp(NOW, NOW + 100 * MILLI);
  private static final Event EVENT = Event.authorization("a1", "m1", 100);

  @Test
  void idsAreOneTo64PrintableCharacters() {
    assertThat(judge(Event.signal(" ~".repeat(32), "m1").withSent(NOW))).isNull();
    for (String bad :
        List.of(
            "",
            "k".repeat(65),
            "tab\t",
            "caf\u00e9",
            "1234567\u001f",
            "\u007f2345678",
            "123456789\u00e9")) {
      assertThat(judge(Event.signal(bad, "m1").withSent(NOW))).isEqualTo(Refusal.MALFORMED);
    }
  }

  @Test
  void keysAndDevicesAreUpTo256BytesOfTextWithNoControlCharacter() {
    for (String good : List.of(" ~", "k".repeat(256), "\u00e9".repeat(128), "\ud83d\ude00")) {
      assertThat(judge(Event.signal("s1", good).withDevice(good).withSent(NOW))).isNull();
    }
    for (String bad :
        List.of(
            "",
            "k".repeat(257),
            "\u00e9".repeat(129),
            "tab\t",
            "del\u007f",
            "1234567\u001f",
            "\u00e9\u0085",
            "caf\ufffd",
            "half \ud83d")) {
      assertThat(judge(Event.signal("s1", bad).withSent(NOW))).isEqualTo(Refusal.MALFORMED);
      assertThat(judge(EVENT.withDevice(bad).withSent(NOW))).isEqualTo(Refusal.MALFORMED);
    }
  }

  @Test
  void aBatchOfBadEventsGetsOnlySoManyWordedRefusals() {
    EventValidator rules = new EventValidator(Settings.DEFAULTS, List.of());

    List<Receipt.Refused> refusals =
        LongStream.range(0, 5_000)
            .mapToObj(late -> rules.frontierPassed("earliest", NOW - late, NOW))
            .toList();

    assertThat(refusals).allMatch(each -> each.refusal() == Refusal.FRONTIER_PASSED);
    assertThat(refusals.stream().distinct()).hasSize(EventValidator.MAX_DETAILED_REFUSALS + 1);
  }

  @Test
  void amountsAreBelowTheLimitInSize() {
    assertThat(judge(Event.authorization("a1", "m1", 1 - Event.AMOUNT_LIMIT).withSent(NOW)))
        .isNull();
    assertThat(judge(Event.authorization("a1", "m1", Event.AMOUNT_LIMIT).withSent(NOW)))
        .isEqualTo(Refusal.MALFORMED);
    assertThat(judge(Event.authorization("a1", "m1", Long.MIN_VALUE).withSent(NOW)))
        .isEqualTo(Refusal.MALFORMED);
  }

  @Test
  void eachLimitOnAStampIsInclusive() {
    assertThat(judge(stamped(NOW, 500 * MILLI))).isNull();
    assertThat(judge(stamped(NOW, 500 * MILLI + 1))).isEqualTo(Refusal.TOO_UNCERTAIN);
    assertThat(judge(stamped(NOW - 30 * SECOND, 0))).isNull();
    assertThat(judge(stamped(NOW - 30 * SECOND - 1, 0))).isEqualTo(Refusal.PAST_HORIZON);
    assertThat(judge(stamped(CLOCK.latest(), 0))).isNull();
    assertThat(judge(stamped(CLOCK.latest() + 1, 0))).isEqualTo(Refusal.IN_THE_FUTURE);
  }

  @Test
  void aCopyIsSavedOnlyWithinOneHorizonOfSent() {
    assertThat(judge(EVENT.withSent(NOW - 30 * SECOND))).isNull();
    assertThat(judge(EVENT.withSent(NOW - 30 * SECOND - 1))).isEqualTo(Refusal.PAST_HORIZON);
    assertThat(judge(EVENT.withSent(NOW + 30 * SECOND))).isNull();
    assertThat(judge(EVENT.withSent(NOW + 30 * SECOND + 1))).isEqualTo(Refusal.IN_THE_FUTURE);
    assertThat(judge(stamped(NOW - 20 * SECOND, 0).withSent(NOW + 11 * SECOND)))
        .isEqualTo(Refusal.IN_THE_FUTURE);
  }

  @Test
  void anEventNeedsSentOrItsOwnStamp() {
    assertThat(judge(EVENT)).isEqualTo(Refusal.MALFORMED);
    assertThat(judge(EVENT.withSent(NOW))).isNull();
    assertThat(judge(stamped(NOW, 0))).isNull();
  }

  private static Event stamped(long earliest, long width) {
    return EVENT.withStamp(new Stamp(earliest, earliest + width));
  }

  private static Refusal judge(Event event) {
    EventWriter run = new EventWriter(64);
    run.add(event);
    EventCursor cursor = new EventCursor(run.toBytes());
    cursor.next();
    EventValidator rules = new EventValidator(Settings.DEFAULTS, List.of());
    Receipt.Refused refused = rules.judgeForm(cursor);
    if (refused == null) {
      refused =
          rules.judgeTimes(cursor, CLOCK, cursor.hasStamp() ? cursor.earliest() : CLOCK.earliest());
    }
    return refused == null ? null : refused.refusal();
  }
}
