package io.tidemark.node;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.Clock;
import io.tidemark.clock.NarrowedClock;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survival;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.gossip.SelfCheck;
import io.tidemark.gossip.Trouble;
import io.tidemark.history.History;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.Timing;
import io.tidemark.ingest.Ingest;
import io.tidemark.lane.Frontier;
import io.tidemark.lane.Lane;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.store.Journal;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;
import io.tidemark.recovery.Recovery;
import io.tidemark.recovery.RecoveryState.AwaitsOperator;
import io.tidemark.recovery.RecoveryState.StandingStill;
import io.tidemark.recovery.RecoveryState.Unfounded;
import io.tidemark.recovery.RecoveryState.Waiting;
import io.tidemark.recovery.RecoveryTable.Verdict;
import io.tidemark.recovery.folder.CopiedFolder;
import io.tidemark.recovery.identity.ClusterIdentity;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.recovery.loss.LossAgreement;
import io.tidemark.route.Feeds;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.survey.Symptom;
import io.tidemark.survey.Symptom.Kind;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node says about itself: its status, and why it is not ready, not whole or behind. */
final class NodeHealth {
  /** A stream that has waited this long is ended, if the node is out of touch by then. */
  private static final long CUT_OFF_MICROS = 2 * Timing.SILENCE_MICROS;

  /** Longer, since an owner that is in touch may only be slow to read its history. */
  private static final long OVERDUE_MICROS = Timing.GIVE_UP_MICROS;

  private final Host host;
  private final long startedAtMicros;
  private final Recovery recovery;
  private final ClusterIdentity identity;
  private final CheckedClock checkedClock;
  private final NarrowedClock clock;
  private final ChangeLog changes;
  private final FailureDetector failureDetector;
  private final SelfCheck selfCheck;
  private List<Integer> survivalVersions = List.of();
  private Survival survival = Survival.ANYTHING;
  private final ClusterProgress progress;
  private final History history;
  private final Journal store;
  private final CopiedFolder folder;
  private final FencedLanes lanes;
  private final LossAgreement losses;
  private final Ingest ingest;
  private final Owner owner;

  NodeHealth(
      Host host,
      long startedAtMicros,
      Recovery recovery,
      ClusterIdentity identity,
      CheckedClock checkedClock,
      NarrowedClock clock,
      ChangeLog changes,
      FailureDetector failureDetector,
      SelfCheck selfCheck,
      ClusterProgress progress,
      History history,
      Journal store,
      CopiedFolder folder,
      FencedLanes lanes,
      LossAgreement losses,
      Ingest ingest,
      Owner owner) {
    this.host = host;
    this.startedAtMicros = startedAtMicros;
    this.recovery = recovery;
    this.identity = identity;
    this.checkedClock = checkedClock;
    this.clock = clock;
    this.changes = changes;
    this.failureDetector = failureDetector;
    this.selfCheck = selfCheck;
    this.progress = progress;
    this.history = history;
    this.store = store;
    this.folder = folder;
    this.lanes = lanes;
    this.losses = losses;
    this.ingest = ingest;
    this.owner = owner;
  }

  NodeStatus status() {
    Optional<Feeds> feeds = owner.feeds();
    int[] heldBackBy = feeds.map(Feeds::heldBackBy).orElse(new int[0]);
    Clock.Reading now = clock.read();
    Verdict verdict = recovery.verdict();
    return new NodeStatus(
        name(host.self()),
        losses.identity(),
        losses.records().lastFork().map(Fork::parent).orElse(SavedIdentity.NONE),
        copies(List.of()),
        folder.state(),
        verdict.find(AwaitsOperator.class).flatMap(AwaitsOperator::code).orElse(null),
        feeds.map(Feeds::frontier).orElse(Frontier.UNKNOWN).micros(),
        changes.knownBeforeMicros(),
        IntStream.of(heldBackBy).mapToObj(this::name).toList(),
        now == null ? host.clock().read() : now.own(),
        now == null ? null : now.narrowed(),
        checkedClock.jumpMicros(),
        checkedClock.estimateMicros(),
        owner.caughtUp(),
        verdict.find(Unfounded.class).map(Unfounded::code).orElse(null),
        store.unavailableEntries(),
        history.scrubProgress(SeriesKind.LANE),
        history.scrubProgress(SeriesKind.ARCHIVE),
        history.coldStatus(),
        ingest.holds().byName(ingest.promisedMicros()),
        owner.incomplete().anywhere().spans(),
        survival(heldBackBy),
        selfCheck.usualWaitMicros(),
        selfCheck.trouble(),
        impaired());
  }

  private Map<String, Trouble> impaired() {
    Map<String, Trouble> impaired = new TreeMap<>();
    IntStream.of(host.layout().members())
        .filter(node -> failureDetector.isImpaired(node) && !failureDetector.isAway(node))
        .forEach(node -> impaired.put(name(node), failureDetector.impairment(node)));
    return impaired;
  }

  /** A lane takes in stand-ins only while it has a majority, so one that is stuck may have none. */
  private Survival survival(int[] stuckLanes) {
    Layout layout = host.layout();
    long awayAfterMicros = layout.settings().paced(layout.settings().awayAfterMicros());
    Survival least = survivalWithStandIns();
    for (int lane : stuckLanes) {
      int[] heard =
          IntStream.of(layout.holders(lane))
              .filter(failureDetector::isAvailable)
              .filter(node -> failureDetector.silenceMicros(node) < awayAfterMicros)
              .toArray();
      least = least.min(Survival.of(layout.cluster(), heard, layout.holdersPerLane() / 2 + 1));
    }
    return least;
  }

  /** It looks at every lane, and status is asked for often. */
  private Survival survivalWithStandIns() {
    List<Integer> versions = List.of(host.layout().version(), failureDetector.version());
    if (!versions.equals(survivalVersions)) {
      survivalVersions = versions;
      survival = Survival.of(host.layout(), node -> !failureDetector.isAway(node));
    }
    return survival;
  }

  PeerStatus peerStatus(List<Symptom> warnings) {
    Counters counters = host.counters();
    // This may take long, and the caller takes the clock to have been read as the call ends.
    ReplicaStatus copies = copies(warnings);
    Clock.Reading now = clock.read();
    return new PeerStatus(
        host.self(),
        host.loop().nowMicros() - startedAtMicros,
        now == null ? host.clock().read() : now.own(),
        now == null ? null : now.narrowed(),
        counters.get(Counter.EVENTS_SAVED),
        Arrays.stream(Refusal.values()).mapToLong(counters::get).sum(),
        copies,
        failureDetector.gone());
  }

  @Nullable String whyBehind(long window, long waitedMicros) {
    Settings settings = host.layout().settings();
    if (waitedMicros > settings.paced(CUT_OFF_MICROS) && failureDetector.inTouchMicros() == 0) {
      return "This node does not hear from most of the cluster, so it may have fallen behind.";
    }
    long overdue = progress.frontier() - window - settings.windowMicros();
    long pairsMicros = settings.withinMicros() + settings.maxUncertaintyMicros();
    return Math.min(overdue - pairsMicros, waitedMicros) > settings.paced(OVERDUE_MICROS)
        ? "The cluster's frontier is %d s past window %d, but this node can't get its finals."
            .formatted(overdue / Micros.SECOND, window)
        : null;
  }

  private ReplicaStatus copies(List<Symptom> warnings) {
    Layout layout = host.layout();
    // While its disk hangs it counts as away: it hears no lane, and others take over its keys.
    boolean atWork = !store.isStalled();
    return new ReplicaStatus(
        layout.version(),
        changes.savedVersion(),
        lanes.all().stream().map(lane -> ReplicaStatus.HeldLane.of(lane, atWork)).toList(),
        atWork ? owner.caughtUpPartitions() : List.of(),
        Stream.of(notReady(), spared(), warnings).flatMap(List::stream).toList(),
        notWhole(),
        hasItsData(),
        losses.holdings());
  }

  private List<Symptom> spared() {
    String text = failureDetector.impairment(host.self()).description();
    return selfCheck.isSpared()
        ? List.of(Kind.SLUGGISH.of(text + ", or did until lately, so others do some of its work."))
        : List.of();
  }

  private List<Symptom> notReady() {
    Verdict verdict = recovery.verdict();
    Optional<Symptom> waiting = verdict.find(Waiting.class).flatMap(Waiting::symptom);
    if (waiting.isPresent()) {
      return List.of(waiting.get());
    }
    List<Symptom> reasons = new ArrayList<>();
    verdict.states().forEach(state -> state.symptom().ifPresent(reasons::add));
    changes.disagreement().map(Kind.CONFLICT::of).ifPresent(reasons::add);
    identity.awaitedRecords().map(Kind.CATCHING_UP::of).ifPresent(reasons::add);
    Receipt.Refused blocker = ingest.blocker();
    if (blocker != null && !(Ingest.isForLackOfLane(blocker) && hasLentItsLane())) {
      Kind kind = kindOf(blocker, verdict);
      boolean hasJumped = kind == Kind.CLOCKS_JUMPED && checkedClock.sharesJump();
      reasons.add(kind.of(blocker.detail(), hasJumped ? List.of(host.self()) : List.of()));
    }
    addTroubles(reasons);
    addLanes(reasons);
    // One that has fallen behind later still saves events, and load balancers go by this.
    if (!owner.hasGivenFinals()) {
      reasons.add(Kind.CATCHING_UP.of("It is catching up on the results of its keys."));
    }
    // One stray folder must not make the nodes that work without it unready.
    if (!reasons.isEmpty()) {
      Optional<String> conflict = losses.conflict();
      reasons.removeIf(one -> conflict.equals(Optional.of(one.text())));
      conflict.ifPresent(text -> reasons.add(0, Kind.CONFLICT.of(text)));
    }
    return reasons;
  }

  /** A refusal for a full disk may be for another node's, so it counts as mere waiting. */
  private Kind kindOf(Receipt.Refused blocker, Verdict verdict) {
    if (blocker.refusal() != Refusal.CLOCK_UNTRUSTED) {
      return verdict.find(StandingStill.class).isPresent()
          ? Kind.LOSS_UNFINISHED
          : Kind.CATCHING_UP;
    } else if (checkedClock.jumpMicros() != 0) {
      return Kind.CLOCKS_JUMPED;
    }
    return checkedClock.awaitsPeers() ? Kind.CLOCK_UNCHECKED : Kind.CLOCK_WRONG;
  }

  private void addTroubles(List<Symptom> reasons) {
    Trouble impairment = failureDetector.impairment(host.self());
    if (store.diskFull()) {
      reasons.add(Kind.DISK_FULL.of(Trouble.DISK_FULL.description() + "."));
    } else if (selfCheck.isImpaired() && !selfCheck.isSpared()) {
      Kind kind = store.isStalled() ? Kind.DISK_HUNG : Kind.IMPAIRED;
      reasons.add(
          0,
          kind.of(impairment.description() + ", or was until lately, so other nodes do its work."));
    }
    if (store.isStalled()) {
      reasons.add(Kind.DISK_HUNG.of("Its own disk has stopped finishing writes."));
    }
  }

  private void addLanes(List<Symptom> reasons) {
    Kind notBegun = identity.sawFounding() ? Kind.FOUNDING : Kind.CATCHING_UP;
    lanes.blockerToFounding().map(notBegun::of).ifPresent(reasons::add);
    for (UnavailableEntries entries : store.unavailableEntries()) {
      String text = entries.describe(host.layout().cluster());
      reasons.add(Kind.ENTRIES_UNAVAILABLE.of(text, List.of(entries.lane())));
    }
    List<String> behind = new ArrayList<>();
    for (Lane lane : begunLanes()) {
      String name = name(lane.id());
      if (lane.rolledBackToMicros().isPresent()) {
        String text = name + "'s lane has gone back, and lacks entries that it had committed.";
        reasons.add(Kind.LANE_GONE_BACK.of(text, List.of(lane.id())));
      } else if (lane.stranded()) {
        String text = name + "'s lane has lost most of its disks, or they are not current.";
        reasons.add(Kind.LANE_STRANDED.of(text, List.of(lane.id())));
      } else if (!lane.caughtUp() && !isMoving(lane)) {
        behind.add(name);
      }
    }
    if (!behind.isEmpty()) {
      reasons.add(
          Kind.CATCHING_UP.of(
              "It is catching up, or waits to hear from the other holders, in the lanes of %s."
                  .formatted(String.join(", ", behind))));
    }
  }

  /** What this node lacks of all that the newest layout gives it. */
  private List<String> notWhole() {
    List<String> reasons = new ArrayList<>();
    for (int lane : host.layout().lanesHeldBy(host.self())) {
      Lane copy = lanes.get(lane);
      if ((copy == null || !copy.caughtUp()) && !awaitsItsHome(lane)) {
        reasons.add("It does not yet hold " + name(lane) + "'s lane.");
      }
    }
    lanes.missingMemberships().ifPresent(reasons::add);
    reasons.addAll(lanes.blockersToFinals());
    reasons.addAll(store.faults());
    reasons.addAll(lanes.missingHistory());
    for (Lane lane : begunLanes()) {
      for (int holder : lane.laggingHolders()) {
        reasons.add(
            name(holder) + " is not known to have caught up in " + name(lane.id()) + "'s lane.");
      }
      for (int holder : lane.holders()) {
        if (host.layout().state(holder).compareTo(MemberState.LEAVING) >= 0) {
          reasons.add(
              name(holder) + " is leaving, but still holds " + name(lane.id()) + "'s lane.");
        }
      }
    }
    if (owner.hasGivenFinals() && !owner.isReady()) {
      reasons.add("It has fallen behind with the results of its keys, and is catching up.");
    }
    reasons.addAll(owner.missingHistory());
    reasons.addAll(history.doubts());
    if (losses.records().awaitsUpgrade(host.layout().settings())) {
      reasons.add(
          "It finds out which windows an earlier release's loss leaves incomplete, once every member runs and has its data.");
    }
    return reasons;
  }

  /**
   * Whether the lane is on its way to or from this node, and does not count on it. In a change of
   * placement most nodes have such a lane at the same moment, and load balancers would drop them
   * all.
   */
  private boolean isMoving(Lane lane) {
    return (host.layout().movingFrom().isPresent() || selfCheck.wasLatelySpared())
        && (lane.id() != host.self() || hasLentItsLane())
        && IntStream.of(lane.holders()).noneMatch(holder -> holder == host.self());
  }

  /** Behind gateways a spared node does without its lane, until a producer comes to it. */
  private boolean hasLentItsLane() {
    return selfCheck.wasLatelySpared() && selfCheck.mayMoveLane();
  }

  private List<Lane> begunLanes() {
    return lanes.all().stream().filter(lane -> !awaitsItsHome(lane.id())).toList();
  }

  /**
   * Whether it is the lane of another node that is joining, and has no entry here or is deserted.
   * It has no events anywhere. If it runs, the holders that have entries say who lags.
   */
  private boolean awaitsItsHome(int lane) {
    Lane copy = lanes.get(lane);
    return lane != host.self()
        && host.layout().state(lane) == MemberState.JOINING
        && (copy == null
            || copy.committed() == 0
            || lanes.stored(lane).membership().configuration().isDeserted(host.layout()));
  }

  /**
   * Whether it has the past of every lane that the layout gives it, as far as that still exists.
   */
  private boolean hasItsData() {
    Layout layout = host.layout();
    return !folder.countsAsLost()
        && lanes.all().stream()
            .noneMatch(lane -> lane.stranded() || (store.hasSetAsideData() && !lane.caughtUp()))
        && IntStream.of(layout.lanesHeldBy(host.self()))
            .allMatch(lane -> layout.countedFrom(lane) == Micros.NEVER || hasThePast(lane));
  }

  private boolean hasThePast(int lane) {
    return store.log(lane).committed() > 0
        && store
            .log(lane)
            .missing()
            .without(MissingEntries.ranges(store.log(lane).lost()))
            .isEmpty();
  }

  private String name(int node) {
    return host.layout().cluster().name(node);
  }
}
