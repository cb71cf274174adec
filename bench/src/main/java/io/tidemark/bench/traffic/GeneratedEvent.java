package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event of a {@link TrafficModel} at a time. Each property is worked out when it is asked for.
 */
public final class GeneratedEvent {

  private static final long COMPANION_SPREAD_MICROS =
      TrafficModel.COMPANION_SLOTS * TrafficModel.SLOT_MICROS;
  private static final long LATE_HALF_WIDTH_MICROS = 50 * Micros.MILLI;
  private static final long TOO_WIDE_HALF_WIDTH_MICROS = 600 * Micros.MILLI;
  private static final EventCase[] INVALID_ROLES = {
    EventCase.TOO_WIDE, EventCase.TOO_OLD, EventCase.KEYLESS
  };

  /** The first has half of all authorizations. */
  private static final List<String> COUNTRIES =
      List.of(
          ("US AE AR AT AU BE BR CA CH CL CN CO CZ DE DK EG ES FI FR GB "
                  + "GR ID IE IL IN IT JP KR MX MY NG NL NO NZ PL PT SE SG TR ZA")
              .split(" "));

  /** What each roll of an event's die decides. */
  private enum Property {
    TIME,
    KIND,
    MERCHANT,
    DEVICE,
    SPREAD,
    NODE,
    ROLE,
    AGE,
    LARGE,
    AMOUNT,
    REFUND,
    RESENT,
    RESEND_DELAY,
    RESEND_NODE,
    CARD,
    COUNTRY
  }

  private final TrafficModel traffic;
  private final RunPlan plan;
  private final Workload workload;
  private final Workload.Shares shares;
  private final double authorizationsAmongCauses;
  private final long idSalt;

  private long serial = -1;
  private long causeDie;
  private long ownDie;
  private boolean merchantKnown;
  private int merchant;

  public GeneratedEvent(TrafficModel traffic) {
    this.traffic = traffic;
    plan = traffic.plan();
    workload = plan.workload();
    shares = workload.shares();
    authorizationsAmongCauses = shares.authorization() / traffic.causeShare();
    idSalt = StatelessRandom.roll(traffic.seed(), plan.idSalt());
  }

  /** Becomes the event with this serial number. */
  public GeneratedEvent at(long serial) {
    if (EventSerial.cause(serial) != EventSerial.cause(this.serial)) {
      causeDie = StatelessRandom.mix(traffic.seed() ^ EventSerial.cause(serial));
      merchantKnown = false;
    }
    this.serial = serial;
    ownDie = isCompanion() ? StatelessRandom.mix(traffic.seed() ^ serial) : causeDie;
    return this;
  }

  /** Becomes the authorization that brought this companion. */
  public GeneratedEvent atCauseOf(GeneratedEvent companion) {
    return at(EventSerial.cause(companion.serial));
  }

  public long serial() {
    return serial;
  }

  /** The serial number that a saved event's id stands for, if it is one of this run's. */
  public long serialOf(byte[] id) {
    if (id.length != workload.ids().length()) {
      return -1;
    }
    return StatelessRandom.unmix(IdText.read(workload.ids(), id)) ^ idSalt;
  }

  public int region() {
    return EventSerial.region(serial);
  }

  /** Its scheduled time, counted from the start of the run. */
  public long elapsedMicros() {
    long time =
        EventSerial.slot(serial) * TrafficModel.SLOT_MICROS
            + StatelessRandom.below(cause(Property.TIME), (int) TrafficModel.SLOT_MICROS);
    if (!isCompanion()) {
      return time;
    }
    time +=
        StatelessRandom.below(own(Property.SPREAD), (int) (2 * COMPANION_SPREAD_MICROS + 1))
            - COMPANION_SPREAD_MICROS;
    return Math.max(0, Math.min(workload.lengthMicros() - 1, time));
  }

  public int tick() {
    return plan.tickOf(elapsedMicros());
  }

  /** The node that it is sent to first. */
  public int node() {
    return region()
        + Workload.REGIONS
            * StatelessRandom.below(own(Property.NODE), workload.entrancesIn(region()));
  }

  public boolean isSignal() {
    return isCompanion()
        || StatelessRandom.share(cause(Property.KIND)) >= authorizationsAmongCauses;
  }

  boolean bringsCompanion() {
    return !isCompanion()
        && StatelessRandom.share(cause(Property.KIND))
            < authorizationsAmongCauses * shares.paired();
  }

  public int merchant() {
    if (!merchantKnown) {
      merchant = traffic.drawMerchant(EventSerial.source(serial), cause(Property.MERCHANT));
      merchantKnown = true;
    }
    return merchant;
  }

  public int device() {
    int source = EventSerial.source(serial);
    int devices =
        source == 0 ? workload.merchants().devices() : workload.hot().get(source - 1).devices();
    return StatelessRandom.below(cause(Property.DEVICE), devices);
  }

  /** Of an authorization, in a workload with cards. It is sent as eight hexadecimal digits. */
  public int card() {
    return traffic.drawCard(own(Property.CARD));
  }

  /** Likewise. */
  public String country() {
    int others = COUNTRIES.size() - 1;
    return COUNTRIES.get(
        Math.max(0, StatelessRandom.below(own(Property.COUNTRY), 2 * others) - others + 1));
  }

  List<@Nullable Object> fields() {
    Workload.Cards cards = workload.cards();
    if (cards == null || isSignal()) {
      return Collections.emptyList();
    }
    @Nullable Object[] values =
        new Object[1 + Math.max(cards.cardPosition(), cards.countryPosition())];
    values[cards.cardPosition()] = HexKeys.of(card());
    values[cards.countryPosition()] = country();
    return Collections.unmodifiableList(Arrays.asList(values));
  }

  /** In cents; 0 for a signal. */
  public int amount() {
    if (isSignal()) {
      return 0;
    }
    int size =
        1
            + StatelessRandom.below(
                own(Property.AMOUNT),
                StatelessRandom.below(own(Property.LARGE), 1000) == 0 ? 1_000_000_000 : 20_000);
    return StatelessRandom.share(own(Property.REFUND)) < shares.refund() ? -size : size;
  }

  public EventCase role() {
    double share = StatelessRandom.share(own(Property.ROLE));
    if (share < shares.invalid()) {
      return INVALID_ROLES[StatelessRandom.below(own(Property.AGE), INVALID_ROLES.length)];
    }
    return share < shares.invalid() + shares.late() ? EventCase.LATE : EventCase.PLAIN;
  }

  public boolean isResent() {
    return StatelessRandom.share(own(Property.RESENT)) < shares.resend();
  }

  long resendDelayMicros() {
    return shares.resendDelay().atMicros(StatelessRandom.share(own(Property.RESEND_DELAY)));
  }

  int resendNode() {
    return (node() + 1 + StatelessRandom.below(own(Property.RESEND_NODE), workload.entrances() - 1))
        % workload.entrances();
  }

  /**
   * Its id, as a number. Scrambled, so that ids neither sort nor compress better than real ones.
   */
  long id() {
    return StatelessRandom.mix(serial ^ idSalt);
  }

  public Event toEvent() {
    byte[] id = new byte[workload.ids().length()];
    IdText.write(workload.ids(), id(), id);
    return new Event(
        new String(id, StandardCharsets.US_ASCII),
        role() == EventCase.KEYLESS ? "" : HexKeys.of(merchant(), workload.keys()),
        isSignal() ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amount(),
        plan.sendsDevices() ? HexKeys.of(device()) : null,
        plan.dueMicros(tick()),
        ownStamp(),
        fields());
  }

  /** Null unless it brings one. */
  public @Nullable Stamp ownStamp() {
    long now = plan.startMicros() + elapsedMicros();
    return switch (role()) {
      case PLAIN, KEYLESS -> null;
      case LATE ->
          around(
              now - shares.lateAge().atMicros(StatelessRandom.share(own(Property.AGE))),
              LATE_HALF_WIDTH_MICROS);
      case TOO_WIDE ->
          around(now, Math.max(TOO_WIDE_HALF_WIDTH_MICROS, plan.settings().maxUncertaintyMicros()));
      case TOO_OLD ->
          around(
              now - 2 * plan.settings().horizonMicros(),
              Math.min(LATE_HALF_WIDTH_MICROS, plan.settings().maxUncertaintyMicros() / 2));
    };
  }

  private static Stamp around(long timeMicros, long halfWidthMicros) {
    return new Stamp(timeMicros - halfWidthMicros, timeMicros + halfWidthMicros);
  }

  /** Whether it is the signal that an authorization brings with it. */
  public boolean isCompanion() {
    return serial != EventSerial.cause(serial);
  }

  /** A roll that an authorization and its companion share. */
  private long cause(Property roll) {
    return StatelessRandom.roll(causeDie, roll.ordinal() + 1);
  }

  private long own(Property roll) {
    return StatelessRandom.roll(ownDie, roll.ordinal() + 1);
  }
}
