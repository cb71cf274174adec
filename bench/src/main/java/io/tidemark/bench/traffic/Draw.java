package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.Plan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Kind;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.nio.charset.StandardCharsets;

/** One event of a {@link Traffic} at a time. Each property is worked out when it is asked for. */
public final class Draw {

  private static final long COMPANION_SPREAD = Traffic.COMPANION_SLOTS * Traffic.SLOT;
  private static final long LATE_HALF_WIDTH = 50 * Micros.MILLI;
  private static final long TOO_WIDE_HALF_WIDTH = 600 * Micros.MILLI;
  private static final Role[] INVALID_ROLES = {Role.TOO_WIDE, Role.TOO_OLD, Role.KEYLESS};

  /** What each roll of an event's die decides. */
  private enum Roll {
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
    RESEND_NODE
  }

  private final Traffic traffic;
  private final Plan plan;
  private final Workload workload;
  private final Workload.Shares shares;
  private final double authorizationsAmongCauses;
  private final long idSalt;

  private long serial = -1;
  private long causeDie;
  private long ownDie;
  private boolean merchantKnown;
  private int merchant;

  public Draw(Traffic traffic) {
    this.traffic = traffic;
    plan = traffic.plan();
    workload = plan.workload();
    shares = workload.shares();
    authorizationsAmongCauses = shares.authorization() / traffic.causeShare();
    idSalt = Dice.roll(traffic.seed(), plan.idSalt());
  }

  /** Becomes the event with this serial number. */
  public Draw at(long serial) {
    if (Serial.cause(serial) != Serial.cause(this.serial)) {
      causeDie = Dice.mix(traffic.seed() ^ Serial.cause(serial));
      merchantKnown = false;
    }
    this.serial = serial;
    ownDie = isCompanion() ? Dice.mix(traffic.seed() ^ serial) : causeDie;
    return this;
  }

  public long serial() {
    return serial;
  }

  /** The serial number that a saved event's id stands for, if it is one of this run's. */
  public long serialOf(EventCursor event) {
    byte[] id = event.id();
    if (id.length != workload.ids().length()) {
      return -1;
    }
    return Dice.unmix(IdText.read(workload.ids(), id)) ^ idSalt;
  }

  public int region() {
    return Serial.region(serial);
  }

  /** Its scheduled time, counted from the start of the run. */
  public long elapsed() {
    long time =
        Serial.slot(serial) * Traffic.SLOT + Dice.below(cause(Roll.TIME), (int) Traffic.SLOT);
    if (!isCompanion()) {
      return time;
    }
    time += Dice.below(own(Roll.SPREAD), (int) (2 * COMPANION_SPREAD + 1)) - COMPANION_SPREAD;
    return Math.max(0, Math.min(workload.length() - 1, time));
  }

  public int tick() {
    return plan.tickOf(elapsed());
  }

  /** The node that it is sent to first. */
  public int node() {
    return region() + Workload.REGIONS * Dice.below(own(Roll.NODE), workload.nodesIn(region()));
  }

  public boolean isSignal() {
    return isCompanion() || Dice.share(cause(Roll.KIND)) >= authorizationsAmongCauses;
  }

  boolean bringsCompanion() {
    return !isCompanion()
        && Dice.share(cause(Roll.KIND)) < authorizationsAmongCauses * shares.paired();
  }

  public int merchant() {
    if (!merchantKnown) {
      merchant = traffic.drawMerchant(Serial.source(serial), cause(Roll.MERCHANT));
      merchantKnown = true;
    }
    return merchant;
  }

  public int device() {
    int source = Serial.source(serial);
    int devices =
        source == 0 ? workload.merchants().devices() : workload.hot().get(source - 1).devices();
    return Dice.below(cause(Roll.DEVICE), devices);
  }

  /** In cents; 0 for a signal. */
  public int amount() {
    if (isSignal()) {
      return 0;
    }
    int size =
        1
            + Dice.below(
                own(Roll.AMOUNT), Dice.below(own(Roll.LARGE), 1000) == 0 ? 1_000_000_000 : 20_000);
    return Dice.share(own(Roll.REFUND)) < shares.refund() ? -size : size;
  }

  public Role role() {
    double share = Dice.share(own(Roll.ROLE));
    if (share < shares.invalid()) {
      return INVALID_ROLES[Dice.below(own(Roll.AGE), INVALID_ROLES.length)];
    }
    return share < shares.invalid() + shares.late() ? Role.LATE : Role.PLAIN;
  }

  public boolean isResent() {
    return Dice.share(own(Roll.RESENT)) < shares.resend();
  }

  long resendDelay() {
    return shares.resendDelay().at(Dice.share(own(Roll.RESEND_DELAY)));
  }

  int resendNode() {
    return (node() + 1 + Dice.below(own(Roll.RESEND_NODE), workload.nodes() - 1))
        % workload.nodes();
  }

  /**
   * Its id, as a number. Scrambled, so that ids neither sort nor compress better than real ones.
   */
  long id() {
    return Dice.mix(serial ^ idSalt);
  }

  public Event toEvent() {
    byte[] id = new byte[workload.ids().length()];
    IdText.write(workload.ids(), id(), id);
    return new Event(
        new String(id, StandardCharsets.US_ASCII),
        role() == Role.KEYLESS ? "" : Hex.of(merchant()),
        isSignal() ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amount(),
        plan.settings().matchDevice() ? Hex.of(device()) : null,
        plan.due(tick()),
        ownStamp());
  }

  /** Null unless it brings one. */
  public Stamp ownStamp() {
    long now = plan.start() + elapsed();
    return switch (role()) {
      case PLAIN, KEYLESS -> null;
      case LATE -> around(now - shares.lateAge().at(Dice.share(own(Roll.AGE))), LATE_HALF_WIDTH);
      case TOO_WIDE -> around(now, Math.max(TOO_WIDE_HALF_WIDTH, plan.settings().maxUncertainty()));
      case TOO_OLD ->
          around(
              now - 2 * plan.settings().horizon(),
              Math.min(LATE_HALF_WIDTH, plan.settings().maxUncertainty() / 2));
    };
  }

  private static Stamp around(long time, long halfWidth) {
    return new Stamp(time - halfWidth, time + halfWidth);
  }

  private boolean isCompanion() {
    return serial != Serial.cause(serial);
  }

  /** A roll that an authorization and its companion share. */
  private long cause(Roll roll) {
    return Dice.roll(causeDie, roll.ordinal() + 1);
  }

  private long own(Roll roll) {
    return Dice.roll(ownDie, roll.ordinal() + 1);
  }
}
