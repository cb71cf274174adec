package io.tidemark.ingest;

import static java.util.Objects.requireNonNull;

import io.tidemark.binary.Frame;
import io.tidemark.clock.Clock;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Names;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.PacedHost;
import io.tidemark.host.Permits;
import io.tidemark.host.Permits.Action;
import io.tidemark.host.Timing;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.membership.Lease;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes events in: judges each, stamps it, and gives its receipt once the home lane has saved it.
 */
public final class Ingest {
  private static final Receipt.Refused DISK_FULL =
      new Receipt.Refused(
          Refusal.DISK_FULL,
          "This node's disk is full, or those of too many others are. Send to another node; free some space, or set 'keep'.");
  private static final Receipt.Refused FRONTIER_AHEAD =
      new Receipt.Refused(
          Refusal.UNAVAILABLE,
          "Another clock has moved this node's frontier ahead of its own, for a moment. Send to another node.");
  private static final Receipt.Refused JOINING =
      new Receipt.Refused(
          Refusal.UNAVAILABLE, "This node is still joining the cluster. Send to another node.");
  private static final Receipt.Refused LEAVING =
      new Receipt.Refused(
          Refusal.UNAVAILABLE, "This node is leaving the cluster. Send to another node.");
  private static final Receipt.Refused OVERLOADED =
      new Receipt.Refused(
          Refusal.OVERLOADED,
          "This node is being sent more than the cluster can take. Slow down, and send it again.");

  private static final Receipt.Refused HOLD_UNSAVED =
      new Receipt.Refused(
          Refusal.UNAVAILABLE, "This node's disk has not saved the hold. Ask another node.");

  private static final Receipt.Refused SHUTTING_DOWN =
      new Receipt.Refused(Refusal.UNAVAILABLE, "This node is shutting down. Send to another node.");

  private final Host host;
  private final Clock clock;
  private final FencedLanes lanes;
  private final Lane home;
  private final Lease lease;
  private final Supplier<Permits> permits;
  private final IntSupplier identity;
  private final Holds holds;
  private final SavedHolds savedHolds;
  private final HoldNotices notices;
  private final EntryBuilder entryBuilder;
  private final LaneWriter writer;

  /** The trusted reading that has moved the frontier furthest, if any has. */
  private Clock.@Nullable Reading furthest;

  private final IntakeSteering steering;
  private boolean shuttingDown;
  private long producerSeenAtMicros = Micros.BEGINNING;
  private LongSupplier allLanesPassed = () -> Micros.BEGINNING;

  /** See {@link #limitByOtherHolders}. */
  private boolean heedsNotices;

  public Ingest(
      Host host,
      Clock clock,
      FencedLanes lanes,
      Lease lease,
      EventActivity activity,
      Supplier<PartitionLags> downstream,
      Supplier<Permits> permits,
      IntSupplier identity) {
    this.host = host;
    this.clock = clock;
    this.lanes = lanes;
    this.lease = lease;
    this.home = requireNonNull(lanes.get(host.self()));
    this.permits = permits;
    this.identity = identity;
    Settings settings = host.layout().settings();
    holds =
        new Holds(host.layout().cluster().name(host.self()), host.loop(), settings.horizonMicros());
    notices =
        new HoldNotices(
            host,
            lanes,
            () -> shuttingDown || isLeaving(host.self()) ? Micros.NEVER : holds.earliestMicros(),
            (name, fromMicros, token) ->
                holds.advance(name, fromMicros, token, clock.passedMicros()));
    savedHolds = new SavedHolds(host, holds::toSave);
    holds.restore(
        SavedHolds.read(host.disk()),
        () -> {
          notices.changed();
          return savedHolds.changed();
        });
    entryBuilder = new EntryBuilder(host.layout().partitions());
    home.onLead(() -> heedsNotices = true);
    writer = new LaneWriter(host, clock, activity, home, entryBuilder, this::wantedFrontier);
    steering =
        new IntakeSteering(
            PacedHost.of(host).loop(),
            host.layout().cluster().size(),
            host.layout().partitions(),
            host.tuning(),
            downstream,
            this::isBackedUp);
    lanes.onOpen(
        lane -> {
          if (lane != home) {
            lane.keepLeadWhile(() -> notices.hasAnyFor(lane));
            new LaneWriter(
                host, clock, activity, lane, new EntryBuilder(0), () -> wantedFrontierOf(lane));
          }
        });
  }

  /** If the batch is broken it throws, and nothing of it is saved. */
  public int submit(EventBatch events, Consumer<Receipts> done) {
    producerSeenAtMicros = host.loop().nowMicros();
    return submit(events, clock.read(), null, (receipts, accepted) -> done.accept(receipts));
  }

  /** The same for a batch that a gateway has passed on, with the stamp that it has given if any. */
  public void submitFromGateway(EventBatch events, @Nullable Stamp given, GatewayReceipts done) {
    Clock.Reading now = clock.read();
    Stamp kept = GatewayStamps.keep(given, now, promisedMicros(), host.layout().settings());
    submit(
        events, now, kept, (receipts, accepted) -> done.accept(receipts, accepted, kept != null));
  }

  /** Takes the receipts of a gateway's batch, and whether its stamp was kept. */
  public interface GatewayReceipts {
    void accept(Receipts receipts, int acceptedEvents, boolean stampKept);
  }

  public GatewayFrontiers gatewayFrontiers() {
    return writer.gateways();
  }

  private int submit(
      EventBatch events,
      Clock.@Nullable Reading now,
      @Nullable Stamp ofGateway,
      ObjIntConsumer<Receipts> done) {
    Receipt.Refused blocker = blocker(now);
    steering.steer();
    if (blocker == null && (isOverfull() || !steering.beginBatch(events.sizeBytes()))) {
      // Not judged one by one: a refusal must cost far less than the work that it sheds.
      int count = count(events);
      if (count > Frame.MAX_SUBMIT_EVENTS) {
        throw tooMany(count);
      }
      host.counters().add(Refusal.OVERLOADED, count);
      host.counters().add(Counter.EVENTS_THROTTLED, isBackedUp() ? 0 : count);
      done.accept(new Receipts(OVERLOADED, Map.of()), 0);
      return 0;
    }
    Stamp ofNode = now == null ? null : cutAt(promisedMicros(), now.narrowed());
    Stamp stamp = ofGateway != null && ofNode != null ? ofGateway : ofNode;
    Submission submission =
        new Submission(host, identity.getAsInt(), now == null ? null : now.own(), done);
    try {
      take(events, submission, now, stamp, blocker == null);
    } catch (MalformedException broken) {
      entryBuilder.dropUnawaited();
      throw broken;
    }
    if (blocker == null) {
      steering.endBatch();
    }
    // Whatever leaves this node without a stamp is also a blocker.
    Receipt outcome =
        blocker != null
            ? blocker
            : new Receipt.Saved(Objects.requireNonNull(stamp), identity.getAsInt());
    if (blocker != null || submission.isEmpty()) {
      submission.finish(outcome);
    } else {
      entryBuilder.await(submission, outcome);
      writer.wake();
    }
    return submission.ownReceipts();
  }

  private void take(
      EventBatch events,
      Submission submission,
      Clock.@Nullable Reading now,
      @Nullable Stamp stamp,
      boolean saves) {
    EventValidator rules = newValidator();
    long frontier = promisedMicros();
    EventCursor event = events.cursor();
    for (int position = 0; event.next(); position++) {
      if (position == Frame.MAX_SUBMIT_EVENTS) {
        throw tooMany(count(events));
      }
      Receipt.Refused refused = judge(rules, event, now, stamp, frontier);
      if (refused == null && saves) {
        refused = steering.judge(event);
      }
      if (refused != null) {
        submission.refuse(position, refused);
        continue;
      }
      submission.accept();
      if (saves && stamp != null) {
        boolean own = event.hasStamp();
        if (own) {
          submission.noteOwnStamp(position, event.earliest(), event.latest());
        }
        entryBuilder.add(
            event,
            own ? event.earliest() : stamp.earliest(),
            own ? event.latest() : stamp.latest());
      }
    }
  }

  /**
   * Puts a change into the lane's next entry, at the earliest time that the frontier still allows.
   * It needs neither a good clock nor much room, so that a node with such troubles can be removed.
   *
   * <p>Nodes leave only once all holds have reached the present. Until then theirs may be the only
   * lanes that can take a held event, since a new node's begins when it joins.
   *
   * @return empty if this node's lane takes nothing now
   */
  public Optional<Proposal> propose(MemberChange change) {
    producerSeenAtMicros = host.loop().nowMicros();
    if (laneBlocker() != null || home.promisedMicros() == Micros.BEGINNING) {
      return Optional.empty();
    }
    long unheldMicros = clock.passedMicros() - host.layout().settings().graceMicros();
    long timeMicros =
        change instanceof MemberChange.Leave
            ? Math.max(home.promisedMicros(), unheldMicros)
            : home.promisedMicros();
    if (change instanceof MemberChange.Define define) {
      // It takes effect at most a horizon after this time, and must not before it was sent.
      long horizonMicros = host.layout().settings().horizonMicros();
      timeMicros = Math.max(timeMicros, define.clockMicros() - horizonMicros);
    }
    Proposal proposal = new Proposal(timeMicros, host.random().nextLong(), change);
    entryBuilder.add(proposal);
    writer.wake();
    return Optional.of(proposal);
  }

  /** Returns null once the hold is in place. */
  public Receipt.@Nullable Refused hold(String name, long fromMicros, String token) {
    producerSeenAtMicros = host.loop().nowMicros();
    if (shuttingDown) {
      return SHUTTING_DOWN;
    }
    EventValidator rules = newValidator();
    byte[] spelled = name.getBytes(StandardCharsets.UTF_8);
    if (!Names.isId(spelled, 0, spelled.length)) {
      return rules.badName("name", Names.ID_RULE);
    }
    if (laneBlocker() != null && !isHeldByOtherLeader(name, fromMicros)) {
      // The lane's next leader honours this node's holds, so one that stuck would stall all finals.
      Holds.Hold old = holds.find(name);
      if (old != null && fromMicros > old.fromMicros()) {
        holds.place(name, fromMicros, token, clock.passedMicros());
      }
      return laneBlocker();
    }
    if (fromMicros < home.promisedMicros()) {
      return rules.frontierPassed(
          "from", Math.max(fromMicros, Micros.BEGINNING), home.promisedMicros());
    }
    Receipt.Refused refused = holds.place(name, fromMicros, token, clock.passedMicros());
    if (refused != null) {
      host.counters().add(Counter.HOLDS_REFUSED, 1);
    }
    return refused;
  }

  /**
   * Calls back with no refusal once a restart would keep the frontier as far back for that hold.
   */
  public void awaitHoldSaved(String name, Consumer<Optional<Receipt.Refused>> done) {
    long change = holds.originOf(name).change();
    savedHolds.await(
        change,
        isDurable -> {
          holds.settle(name, change, isDurable);
          done.accept(isDurable ? Optional.empty() : Optional.of(HOLD_UNSAVED));
        });
  }

  /**
   * Whether another holder has led this node's lane for only a moment, as after a pause, and keeps
   * it back for that hold. It knows of no new one yet, nor of a move back.
   */
  private boolean isHeldByOtherLeader(String name, long fromMicros) {
    Holds.Hold old = holds.find(name);
    long passedMicros = clock.passedMicros();
    // Just after a pause, peers have vouched only for a time within it.
    Stamp own = host.clock().read();
    long nowMicros = own == null ? passedMicros : Math.max(passedMicros, own.earliest());
    return LaneWriter.NOT_LEADING.equals(laneBlocker())
        && old != null
        && fromMicros >= Math.max(old.fromMicros(), home.promisedMicros())
        && home.follows()
        && passedMicros != Micros.BEGINNING
        && home.quorumAtMicros() > nowMicros - host.layout().settings().paced(Timing.EXPIRY_MICROS);
  }

  public long promisedMicros() {
    return laneBlocker() == null ? home.promisedMicros() : Micros.BEGINNING;
  }

  public Holds holds() {
    return holds;
  }

  public HoldNotices holdNotices() {
    return notices;
  }

  /** Why this node takes no events now, overload apart, or null if it does. */
  public Receipt.@Nullable Refused blocker() {
    return blocker(clock.read());
  }

  /** Whether a refusal says only that this node does not lead its own lane. */
  public static boolean isForLackOfLane(Receipt.Refused refusal) {
    return LaneWriter.NOT_LEADING.equals(refusal);
  }

  /**
   * Whether anyone but gateways needs this node's lane: it has a hold, which the lane's next leader
   * may hear of too late, or was given events, a hold or a change in the last minute.
   */
  public boolean hasOwnProducers() {
    return producerSeenAtMicros > host.loop().nowMicros() - 60 * Micros.SECOND
        || holds.earliestMicros() < Micros.NEVER;
  }

  /** Gives a time that every lane's frontier has passed. Restored holds are judged by it. */
  public void takeClusterFrontier(LongSupplier micros) {
    allLanesPassed = micros;
  }

  /** Takes no more events or holds. Those that were taken still get their receipts. */
  public void shutDown() {
    shuttingDown = true;
  }

  /** Whether some event that was taken has no receipt yet. */
  public boolean owesReceipts() {
    return writer.owesReceipts();
  }

  private Receipt.@Nullable Refused blocker(Clock.@Nullable Reading now) {
    if (shuttingDown) {
      return SHUTTING_DOWN;
    }
    // This is a better reason than the clock, which no peer checks then.
    Receipt.Refused noMember = refusal(Action.ACT_AS_MEMBER);
    if (noMember != null) {
      return noMember;
    }
    if (now == null) {
      return new Receipt.Refused(
          Refusal.CLOCK_UNTRUSTED,
          clock.distrustReason()
              + (clock.isDistrustShared()
                  ? ". No node takes events until they return, or an operator accepts that."
                  : ". Send to another node."));
    }
    if (laneBlocker() != null) {
      // A node whose disk is full hands its lane over.
      return LaneWriter.NOT_LEADING.equals(laneBlocker()) && lanes.diskFull()
          ? DISK_FULL
          : laneBlocker();
    }
    if (writer.isBackedUp() && home.isCutOff()) {
      return LaneWriter.NOT_LEADING;
    }
    if (home.promisedMicros() > now.own().latest()) {
      return new Receipt.Refused(
          Refusal.CLOCK_UNTRUSTED,
          "This node's clock is %d ms behind its own frontier. Send to another node."
              .formatted((home.promisedMicros() - now.own().latest()) / Micros.MILLI));
    }
    if (home.promisedMicros() > now.narrowed().earliest() && !vouchesForFrontier(now)) {
      return FRONTIER_AHEAD;
    }
    return lanes.diskFull() ? DISK_FULL : leaseBlocker(now);
  }

  /** No event that is taken now has a later {@code earliest}, even with a stamp of its own. */
  private Receipt.@Nullable Refused leaseBlocker(Clock.Reading now) {
    long latestMicros = Math.max(now.own().latest(), now.narrowed().latest());
    return lease.covers(latestMicros)
        ? null
        : new Receipt.Refused(Refusal.UNAVAILABLE, lease.describeLack(latestMicros));
  }

  private boolean isOverfull() {
    return (writer.isOverfull() && !home.isCutOff()) || lanes.diskBackedUp();
  }

  /** Entries that wait because the other holders are silent are no sign of too much load. */
  private boolean isBackedUp() {
    return (writer.isBackedUp() && !home.isCutOff()) || lanes.diskBackedUp();
  }

  /**
   * Why this node's lane takes nothing now, or null. Finals would miss what an uncounted one took.
   */
  private Receipt.@Nullable Refused laneBlocker() {
    Receipt.Refused forbidden = refusal(Action.TAKE_EVENTS);
    if (forbidden != null) {
      return forbidden;
    }
    if (isLeaving(host.self()) || (home.leads() && home.promisedMicros() == Micros.NEVER)) {
      return LEAVING;
    } else if (!home.leads()) {
      return LaneWriter.NOT_LEADING;
    }
    return home.promisedMicros() < host.layout().countedFrom(host.self()) ? JOINING : null;
  }

  private Receipt.@Nullable Refused refusal(Action action) {
    return permits
        .get()
        .refusal(action)
        .map(why -> new Receipt.Refused(Refusal.UNAVAILABLE, why))
        .orElse(null);
  }

  /** The lane of a node that leaves is closed, by a frontier of {@code NEVER}. */
  private boolean isLeaving(int node) {
    return host.layout().state(node).compareTo(MemberState.LEAVING) >= 0;
  }

  /** What is short, while this node refuses some events as overloaded. */
  public Optional<String> overload() {
    return steering.overload();
  }

  /**
   * A stamp is cut off at the frontier, and must still hold the true time if this clock is honest.
   * So the frontier must have come from this clock, which has not stepped back since, and not from
   * another.
   */
  private boolean vouchesForFrontier(Clock.Reading now) {
    return furthest != null
        && home.promisedMicros() <= furthest.narrowed().earliest()
        && now.own().latest() >= furthest.own().latest()
        && home.promisedMicros() <= now.narrowed().latest();
  }

  private static @Nullable Stamp cutAt(long frontier, Stamp now) {
    return frontier > now.latest()
        ? null
        : new Stamp(Math.max(frontier, now.earliest()), now.latest());
  }

  private long wantedFrontier() {
    if (isLeaving(host.self())) {
      return Micros.NEVER;
    }
    Clock.Reading now = clock.read();
    long passed = now != null ? clock.confirmed(now.narrowed().earliest()) : clock.passedMicros();
    if (now != null
        && (furthest == null || now.narrowed().earliest() > furthest.narrowed().earliest())) {
      furthest = now;
    }
    return Math.min(frontierAt(passed), limitByOtherHolders(passed));
  }

  /**
   * A home that takes its lane back may lack holds that the other holders have. So it goes on as a
   * stand-in would, until they have none. A notice tells only of its sender's own holds, so two
   * homes can't keep each other back. Holders that restarted with it send none before they lead.
   */
  private long limitByOtherHolders(long passedMicros) {
    if (!heedsNotices) {
      return Micros.NEVER;
    }
    long limitMicros = notices.limitMicros(home, passedMicros);
    if (limitMicros >= Micros.NEVER && !holds.hasRestored()) {
      heedsNotices = false;
    }
    return limitMicros;
  }

  private long wantedFrontierOf(Lane otherLane) {
    long passed = clock.passedMicros();
    return isLeaving(otherLane.id())
        ? Micros.NEVER
        : Math.min(frontierAt(passed), notices.limitMicros(otherLane, passed));
  }

  /**
   * Holds count in another node's lane too, so one that is placed on all of a lane's holders keeps
   * that lane back whoever leads it. A leaving node's don't, since nobody can move them.
   */
  private long frontierAt(long passedMicros) {
    if (passedMicros != Micros.BEGINNING) {
      holds.dropOvertaken(allLanesPassed.getAsLong(), passedMicros);
    }
    long limit = isLeaving(host.self()) ? Micros.NEVER : holds.limitMicros(passedMicros);
    return Math.min(passedMicros - host.layout().settings().graceMicros(), limit);
  }

  /** Without a stamp the clock is not trusted, and then no time rule is applied. */
  private Receipt.@Nullable Refused judge(
      EventValidator rules,
      EventCursor event,
      Clock.@Nullable Reading now,
      @Nullable Stamp stamp,
      long frontier) {
    Receipt.Refused refused = rules.judgeForm(event);
    if (refused != null || now == null || stamp == null) {
      return refused;
    }
    long earliest = event.hasStamp() ? event.earliest() : stamp.earliest();
    refused = rules.judgeTimes(event, now.own(), earliest);
    return refused == null && earliest < frontier
        ? rules.frontierPassed("earliest", earliest, frontier)
        : refused;
  }

  private EventValidator newValidator() {
    return new EventValidator(host.layout().settings(), host.layout().schema().fields());
  }

  private static int count(EventBatch events) {
    int count = 0;
    for (EventCursor event = events.cursor(); event.next(); ) {
      count++;
    }
    return count;
  }

  private static MalformedException tooMany(int count) {
    return new MalformedException(
        "It has %d events; the limit is %d.".formatted(count, Frame.MAX_SUBMIT_EVENTS));
  }
}
