package io.tidemark.node;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.Clock;
import io.tidemark.clock.NarrowedClock;
import io.tidemark.clock.Seats;
import io.tidemark.cluster.Change;
import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.gossip.Gossip;
import io.tidemark.gossip.Liveness;
import io.tidemark.gossip.Progress;
import io.tidemark.gossip.RegionSilence;
import io.tidemark.gossip.SavedProgress;
import io.tidemark.gossip.SlowStart;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.host.PacedHost;
import io.tidemark.host.Topic;
import io.tidemark.ingest.Ingest;
import io.tidemark.lane.Activity;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Lanes;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.lane.store.Ranges;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LostHistory;
import io.tidemark.owner.Owner;
import io.tidemark.owner.archive.Reach;
import io.tidemark.query.Asker;
import io.tidemark.route.Feeds;
import io.tidemark.route.Routes;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: every part, wired in the order in which an event meets them. */
public final class Node implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Topic[] TOPICS = Topic.values();

  /** A stream that has waited this long is ended, if the node is out of touch by then. */
  private static final long CUT_OFF_MICROS = 3 * Micros.SECOND;

  /** Longer, since an owner that is in touch may only be slow to read its history. */
  private static final long OVERDUE_MICROS = 10 * Micros.SECOND;

  private final Host host;
  private final CheckedClock checkedClock;
  private final NarrowedClock clock;
  private final ChangeLog changes;
  private final LostHistory lostHistory;
  private final Gossip gossip;
  private final Progress progress;
  private final LaneStore store;
  private final Lanes lanes;
  private final Ingest ingest;
  private final Routes routes;
  private final RegionSilence regionSilence;
  private final Owner owner;
  private final Queries queries;
  private final Survey survey;
  private final MemberSteps memberSteps;
  private final Retention retention;

  /** Reads the disk, and starts. Call it on the node's loop. */
  public static Node open(Host host) throws IOException {
    return new Node(host, Journal.open(host));
  }

  /** With small segments, a short run rolls and removes them. */
  public static Node open(Host host, long segmentBytes) throws IOException {
    return new Node(host, Journal.open(host, segmentBytes));
  }

  private Node(Host host, LaneStore store) throws IOException {
    this.host = host;
    this.store = store;
    changes = new ChangeLog(host);
    lostHistory = changes.lostHistory();
    Seats seats = new Seats(host::layout);
    progress = new Progress(host.layout());
    SavedProgress.keep(host, progress);
    checkedClock = new CheckedClock(host, seats);
    clock = new NarrowedClock(host, checkedClock);
    gossip = new Gossip(host, seats, checkedClock, progress, changes);
    gossip.liveness().countAsAwayWhile(store::isStalled);
    SlowStart slowStart = new SlowStart(host, gossip.liveness(), this::leadsAndGivesFinals);
    lanes =
        new FencedLanes(
            PacedHost.of(host), store, clock::passed, gossip.liveness(), slowStart::defers);
    Reach reach = new Reach(host.layout().settings());
    store.takeHints(() -> reach.oldestReplayed(progress.storedBefore()), gossip.liveness()::isAway);
    store.takeGoneNodes(gossip.liveness()::isGone);
    store.takeLostEntries(this::lostEntries);
    Activity activity = gossip.activity();
    routes =
        new Routes(
            PacedHost.of(host), clock, lanes, progress, gossip.liveness(), activity, changes);

    regionSilence = new RegionSilence(host, activity, this::connectionLost);
    ingest = new Ingest(host, clock, lanes, activity, routes::ownersStrained);
    retention = new Retention(host, clock, progress, this::removeBefore);
    owner =
        Owner.open(
            host,
            clock,
            routes,
            gossip.liveness(),
            progress,
            store.copyThrottle(),
            retention::mayHaveAgedBeforeMicros);
    owner.takeLaneStarts(store::laneStarts);
    owner.takeLostEntries(lostHistory::entries);
    Queries.Local lookUps = new LookUps(host, clock, owner::ask, owner::feeds);
    queries =
        new Queries(
            host, new WindowsBeforeStart(host.layout().settings(), gossip.clusterStart(), lookUps));
    DigestCheck.start(host, clock, queries, owner::partitions, owner::computing);
    memberSteps =
        new MemberSteps(
            host, gossip.liveness(), lanes, lostHistory, () -> notWhole().isEmpty(), this::propose);
    survey = new Survey(host, this::sighting);
  }

  /** Takes a message from another node, or from this one. */
  public void receive(int from, byte[] message) {
    try {
      Reader in = new Reader(message);
      Topic topic = TOPICS[in.below(TOPICS.length)];
      if (topic != Topic.CHANGES && !host.layout().isMember(from)) {
        // One of the two is behind. If that is the sender, it now learns that it was removed.
        if (topic == Topic.GOSSIP && from < host.layout().cluster().size()) {
          changes.sendHistory(from);
        }
        return;
      }
      routes.heardFrom(from);
      regionSilence.heardFrom(from);
      switch (topic) {
        case CHANGES -> changes.receive(in);
        case MEMBER_STEPS -> memberSteps.receive(from, in);
        case LANE, LANE_REPAIR -> lanes.receive(topic, from, in);
        case ROUTE, RELIEF -> routes.receive(topic, from, in);
        case GOSSIP -> gossip.receive(from, in);
        case QUERY -> queries.receive(from, in);
        case ARCHIVE -> owner.receive(from, in);
        case SURVEY -> survey.receive(from, in);
        case CLOCK -> clock.receive(from, in);
        case RETENTION -> retention.receive(from, in);
      }
    } catch (MalformedException e) {
      host.counters().add(Counter.MALFORMED_MESSAGES, 1);
      LOG.warn(
          "Dropped a message from {}: {}",
          from < host.layout().cluster().size() ? name(from) : from,
          e.getMessage());
    }
  }

  @Override
  public int submit(byte[] events, int offset, int length, Consumer<Receipts> done) {
    return ingest.submit(events, offset, length, done);
  }

  @Override
  public Receipt.Refused hold(String name, long from, String token) {
    return ingest.hold(name, from, token);
  }

  @Override
  public long promised() {
    return ingest.promised();
  }

  @Override
  public boolean liftHold(String name, String token) {
    return ingest.holds().lift(name, token);
  }

  @Override
  public long acceptClockJump() {
    return checkedClock.acceptJump();
  }

  @Override
  public Asker asker(String token) {
    return queries.forToken(token);
  }

  /**
   * Takes the hint that a peer's process has probably ended, so that nobody waits for a timeout.
   */
  public void connectionLost(int peer) {
    lanes.connectionLost(peer);
    routes.connectionLost(peer);
  }

  @Override
  public Asker asker() {
    return queries;
  }

  @Override
  public String whyBehind(long window, long waitedMicros) {
    Settings settings = host.layout().settings();
    if (waitedMicros > settings.paced(CUT_OFF_MICROS) && gossip.liveness().inTouchMicros() == 0) {
      return "This node does not hear from most of the cluster, so it may have fallen behind.";
    }
    long overdue = progress.frontier() - window - settings.window();
    return Math.min(overdue, waitedMicros) > settings.paced(OVERDUE_MICROS)
        ? "The cluster's frontier is %d s past window %d, but this node can't get its finals."
            .formatted(overdue / Micros.SECOND, window)
        : null;
  }

  @Override
  public void survey(Consumer<List<Sighting>> done) {
    survey.all(done);
  }

  @Override
  public Status status() {
    Feeds feeds = owner.feeds();
    Clock.Reading now = clock.read();
    return new Status(
        name(host.self()),
        copies(),
        feeds.frontier(),
        Arrays.stream(feeds.heldBackBy()).mapToObj(this::name).toList(),
        now == null ? host.clock().read() : now.own(),
        now == null ? null : now.narrowed(),
        checkedClock.jumpMicros(),
        checkedClock.estimate(),
        owner.caughtUp(),
        lanes.all().stream()
            .map(
                lane ->
                    new Status.LaneStatus(
                        name(lane.id()),
                        lane.leads(),
                        lane.caughtUp(),
                        lane.committed(),
                        Arrays.stream(lane.holders()).mapToObj(this::name).toList()))
            .toList(),
        store.unavailableEntries(),
        ingest.holds().byName());
  }

  @Override
  public void propose(Change change, Consumer<ChangeOutcome> done) {
    Optional<String> objection = host.layout().objection(change);
    Optional<Proposal> saved =
        objection.isPresent() ? Optional.empty() : ingest.propose(avoidingAbsentNodes(change));
    if (saved.isPresent()) {
      changes.await(saved.get(), done);
    } else {
      done.accept(
          objection
              .<ChangeOutcome>map(ChangeOutcome.Rejected::new)
              .orElse(
                  new ChangeOutcome.Unknown(
                      "This node's lane takes nothing now. Ask another node.")));
    }
  }

  @Override
  public void considerGone(
      Set<Integer> nodes, DiskLoss.Word word, boolean repeated, Consumer<DiskLoss> done) {
    survey.all(
        seen -> {
          Layout layout = host.layout();
          List<Integer> withoutMajority =
              lanes.atRiskWithout(nodes).stream().map(layout.cluster()::numberOf).toList();
          DiskLoss loss = DiskLoss.of(layout, seen, nodes, repeated, withoutMajority, lostHistory);
          if (loss.allows(word)) {
            declareGone(nodes, word == DiskLoss.Word.ACCEPT_LOSS);
            // A node that did not answer may have the entries, so they are not given up yet.
            if (loss.unheard().isEmpty()) {
              lostHistory.addAll(loss.history());
            }
          }
          done.accept(loss);
        });
  }

  @Override
  public List<String> declareGone(Set<Integer> nodes, boolean acceptLoss) {
    gossip.declareGone(nodes);
    return lanes.declareGone(nodes, acceptLoss);
  }

  private Change avoidingAbsentNodes(Change change) {
    return change instanceof Change.Join join
        ? new Change.Join(
            join.nodes(),
            Arrays.stream(host.layout().members())
                .filter(gossip.liveness()::isAway)
                .boxed()
                .toList())
        : change;
  }

  /** Takes a layout that a peer has shown, if it is newer than this node's. */
  public void learn(Layout other) {
    changes.learn(other.history(), Micros.BEGINNING);
  }

  /** Passes this node's work on, and calls back when the process may end. */
  public void shutDown(Runnable done) {
    gossip.announceShutdown();
    Shutdown.run(host.loop(), ingest, lanes, routes, queries, done);
  }

  public Owner owner() {
    return owner;
  }

  public Liveness liveness() {
    return gossip.liveness();
  }

  public Lanes lanes() {
    return lanes;
  }

  private boolean leadsAndGivesFinals() {
    return lanes.get(host.self()).leads() && owner.caughtUp();
  }

  private void removeBefore(long time) {
    lanes.removeBefore(Math.min(time, changes.savedBeforeMicros()));
    owner.removeBefore(time);
  }

  private List<String> notReady() {
    List<String> reasons = new ArrayList<>();
    Receipt.Refused obstacle = ingest.obstacle();
    if (obstacle != null) {
      reasons.add(obstacle.detail());
    }
    if (store.diskFull()) {
      reasons.add("Its own disk is full.");
    }
    if (store.isStalled()) {
      reasons.add("Its own disk has stopped finishing writes.");
    }
    reasons.addAll(lanes.obstaclesToForcing());
    store
        .unavailableEntries()
        .forEach(entries -> reasons.add(entries.describe(host.layout().cluster())));
    for (Lane lane : lanes.all()) {
      if (lane.stranded()) {
        reasons.add(
            name(lane.id())
                + "'s lane has lost most of its disks. See 'tidemark members remove --help'.");
      } else if (!lane.caughtUp()) {
        reasons.add(
            "Its copy of "
                + name(lane.id())
                + "'s lane is catching up, or waits to hear from its other holders.");
      }
    }
    if (!owner.caughtUp()) {
      reasons.add("It is catching up on the results of its keys.");
    }
    return reasons;
  }

  /** What this node lacks of all that the newest layout gives it. */
  private List<String> notWhole() {
    List<String> reasons = new ArrayList<>();
    for (int lane : host.layout().lanesHeldBy(host.self())) {
      if (lanes.get(lane) == null || !lanes.get(lane).caughtUp()) {
        reasons.add("It does not yet hold " + name(lane) + "'s lane.");
      }
    }
    lanes.missingMemberships().ifPresent(reasons::add);
    reasons.addAll(lanes.missingHistory());
    for (Lane lane : lanes.all()) {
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
    reasons.addAll(owner.missingHistory());
    return reasons;
  }

  private Sighting sighting() {
    Counters counters = host.counters();
    Clock.Reading now = clock.read();
    return new Sighting(
        host.self(),
        now == null ? host.clock().read() : now.own(),
        now == null ? null : now.narrowed(),
        counters.get(Counter.EVENTS_SAVED),
        Arrays.stream(Refusal.values()).mapToLong(counters::get).sum(),
        copies(),
        gossip.liveness().gone());
  }

  private Copies copies() {
    Layout layout = host.layout();
    return new Copies(
        layout.version(),
        lanes.all().stream()
            .map(
                lane ->
                    new Copies.LaneCopy(
                        lane.id(), lane.caughtUp(), IntStream.of(lane.holders()).boxed().toList()))
            .toList(),
        owner.caughtUpPartitions(),
        notReady(),
        notWhole(),
        hasItsData(),
        IntStream.of(store.lanes())
            .filter(lane -> lane < layout.cluster().size() && store.log(lane).committed() > 0)
            .mapToObj(this::stored)
            .toList());
  }

  private StoredLane stored(int lane) {
    LaneLog log = store.log(lane);
    return new StoredLane(
        lane,
        loss(lane).count(),
        log.committed(),
        log.frontierAt(log.committed()),
        store.missingEntries(lane));
  }

  /**
   * Whether it has the past of every lane that the layout gives it, as far as that still exists.
   */
  private boolean hasItsData() {
    Layout layout = host.layout();
    return lanes.all().stream()
            .noneMatch(lane -> lane.stranded() || store.hasSetAsideData() && !lane.caughtUp())
        && IntStream.of(layout.lanesHeldBy(host.self()))
            .filter(lane -> layout.countedFrom(lane) != Micros.NEVER)
            .allMatch(
                lane ->
                    store.log(lane).committed() > 0
                        && Ranges.of(store.missingEntries(lane))
                            .removeAll(Ranges.of(lostEntries(lane)))
                            .isEmpty());
  }

  /**
   * A lane that began again has no gap to show that its past is lost, so that is noted here. It
   * ends where the stored windows do: later ones must still become final, without those events.
   */
  private List<MissingEntries> lostEntries(int lane) {
    Lane.Loss loss = loss(lane);
    if (loss.count() > 0
        && loss.keptEntries() == 0
        && lostHistory.entries(lane, loss.count()).stream().noneMatch(lost -> lost.upTo() == 0)) {
      long stored = progress.storedBefore();
      long untilMicros =
          stored == Micros.BEGINNING ? loss.resumeAt() : Math.min(loss.resumeAt(), stored - 1);
      var past = new MissingEntries(0, 0, Micros.BEGINNING, untilMicros);
      lostHistory.addAll(List.of(new LostHistory.Item(lane, loss.count(), past)));
    }
    return lostHistory.entries(lane, loss.count());
  }

  private Lane.Loss loss(int lane) {
    return lanes.get(lane) == null ? Lane.Loss.NONE : lanes.get(lane).loss();
  }

  private String name(int node) {
    return host.layout().cluster().name(node);
  }
}
