package io.tidemark.membership;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which changes to the cluster are accepted, alike on every node.
 *
 * <p>A proposal is saved in a lane like an event, and rides on every feed. Once a feed's frontier
 * has passed its time, this node has every earlier proposal too, and judges them in order against
 * the layout so far. The verdicts depend only on the lanes, so a node may as well take them from
 * any peer that is further on, which is how one that was away or is new catches up.
 *
 * <p>An accepted loss takes entries out of a lane, and some nodes may have had a proposal from
 * them. So before any is accepted, the members {@linkplain #notSharingProposals pool} their
 * undecided proposals, and save them. Should two nodes' lists of changes differ all the same, both
 * stop their frontiers.
 *
 * <p>Use it on the node's loop.
 */
public final class ChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);

  /** A start of the whole cluster reads up to this much of the lanes again, to look for changes. */
  private static final long MAX_UNSAVED_MICROS = Timing.BACKGROUND_MICROS / 20;

  private static final ChangeOutcome STALLED =
      new ChangeOutcome.Unknown(
          "Finals are stalled or held back, and the members change only once they go on. Ask again.");

  /**
   * What a node has made of the proposals that its feeds have brought.
   *
   * @param version that of its layout
   */
  public record Pending(int version, long knownBeforeMicros, List<Proposal> undecided) {
    public static final Pending NONE = new Pending(0, Micros.BEGINNING, List.of());

    public WireWriter writeTo(WireWriter out) {
      return out.varint(version)
          .int64(knownBeforeMicros)
          .list(undecided, (to, one) -> one.writeTo(to));
    }

    public static Pending read(WireReader in) {
      return new Pending(in.natural(), timeMicros(in), in.list(Proposal::read));
    }
  }

  /** Why a message of {@link MessageTopic#CHANGES} is sent. */
  private enum Purpose {
    NEWS,
    QUESTION,
    ANSWER
  }

  private static final Purpose[] PURPOSES = Purpose.values();

  /** What a peer had, once it had taken a question that was asked at that time. */
  private record Shown(long askedAtMicros, int version, List<Proposal> undecided) {}

  private final Host host;
  private final StateSaver<SavedChanges> saver;
  private final LostHistory lostHistory;
  private final TreeSet<Proposal> undecided = new TreeSet<>(Proposal.ORDER);
  private final Map<Proposal, Consumer<ChangeOutcome>> awaited = new TreeMap<>(Proposal.ORDER);
  private long knownBeforeMicros = Micros.BEGINNING;
  private SavedChanges saved;
  private final Map<Integer, Long> askedAtMicros = new HashMap<>();
  private final Map<Integer, Shown> shown = new HashMap<>();

  /** The peers whose lists of changes neither extend this node's nor are extended by it. */
  private final Set<Integer> differing = new TreeSet<>();

  /** Whether an undecided proposal may be in no lane any more, so that peers must be told of it. */
  private boolean pooling;

  /** Tells answers to this run from answers to an earlier one. Drawn at the first question. */
  private long run;

  /** Blocks while it reads the disk, and gives the host the newest layout that it finds there. */
  public ChangeLog(Host host) throws IOException {
    lostHistory = new LostHistory(host);
    this.host = host;
    saver = new StateSaver<>(host, SavedChanges.FILE, written -> saved = written);
    saved =
        SavedChanges.read(host.disk())
            .orElse(
                new SavedChanges(
                    new Layout(host.layout().founding()), Micros.BEGINNING, List.of()));
    learn(saved.layout().history(), saved.knownBeforeMicros());
    saved.pooled().forEach(this::add);
    pooling = !undecided.isEmpty();
    host.loop().every(Timing.REFRESH_MICROS, this::saveIfDue);
    host.loop().every(host.layout().settings().paced(Timing.REFRESH_MICROS), this::spread);
  }

  /** What the lanes have lost for good, which may include proposals. */
  public LostHistory lostHistory() {
    return lostHistory;
  }

  /** The host's layout has every accepted change that is earlier than this. */
  public long knownBeforeMicros() {
    return knownBeforeMicros;
  }

  /** The same for this node's disk. The lanes must keep all later proposals. */
  public long savedBeforeMicros() {
    return saved.knownBeforeMicros();
  }

  /** No lane that the host's layout does not count can hold anything earlier than this. */
  public long lanesKnownBeforeMicros() {
    return knownBeforeMicros == Micros.BEGINNING || !differing.isEmpty()
        ? Micros.BEGINNING
        : knownBeforeMicros + Layout.ACTIVATION_DELAY_MICROS;
  }

  /**
   * From when a feed has delivered every proposal that still exists, if it began at one time and
   * lacks some entries before another. Nobody waits for entries whose loss has been accepted.
   */
  public long deliveredFromMicros(long fromMicros, long lacksBeforeMicros) {
    return lacksBeforeMicros <= fromMicros || lostHistory.endsAt(lacksBeforeMicros - 1)
        ? fromMicros
        : lacksBeforeMicros;
  }

  /** Takes a proposal that came on a feed. It may come any number of times. */
  public void add(Proposal proposal) {
    if (!isDecided(proposal)) {
      undecided.add(proposal);
    }
  }

  /**
   * Takes a feed's word that it has delivered all proposals in a stretch of time, from all lanes
   * that the present layout counts. It stops at the first that it accepts, since that one may count
   * more lanes; the caller then looks at the new layout, and calls again.
   */
  public void complete(long fromMicros, long untilMicros) {
    if (!differing.isEmpty()) {
      return;
    }
    if (fromMicros > knownBeforeMicros || untilMicros <= knownBeforeMicros) {
      return;
    }
    while (!undecided.isEmpty() && undecided.first().timeMicros() < untilMicros) {
      Proposal next = undecided.pollFirst();
      Optional<String> objection = host.layout().objection(next.change());
      if (objection.isEmpty()) {
        adopt(host.layout().after(next));
        advance(next.timeMicros());
        return;
      }
      tell(next, new ChangeOutcome.Rejected(objection.get()));
    }
    advance(untilMicros);
  }

  public boolean hasUndecidedBefore(long micros) {
    return !undecided.isEmpty() && undecided.first().timeMicros() < micros;
  }

  /** Takes the changes that another node has accepted, which are all those before a time. */
  public void learn(List<Proposal> history, long theirKnownBeforeMicros) {
    adopt(host.layout().upTo(history));
    advance(theirKnownBeforeMicros);
  }

  public Pending pending() {
    return new Pending(host.layout().version(), knownBeforeMicros, List.copyOf(undecided));
  }

  /**
   * Takes what another node's feeds have brought, so that this node's need not bring it again.
   * Returns false, having taken nothing, if that node has accepted changes that this one lacks.
   */
  public boolean resume(Pending theirs) {
    if (theirs.version() > host.layout().version()) {
      return false;
    }
    advance(theirs.knownBeforeMicros());
    theirs.undecided().forEach(this::add);
    return true;
  }

  /** Calls back once: when the proposal has been judged, or when that has taken too long. */
  public void await(Proposal proposal, Consumer<ChangeOutcome> done) {
    awaited.put(proposal, done);
    host.loop()
        .schedule(
            host.layout().settings().paced(Timing.GIVE_UP_MICROS), () -> tell(proposal, STALLED));
  }

  /**
   * Those of the nodes that have not shown, within that time, that they have the same changes and
   * undecided proposals as this one, on their disks. It swaps them with each, so call it until none
   * is left.
   */
  public List<Integer> notSharingProposals(List<Integer> nodes, long withinMicros) {
    long sinceMicros = host.loop().nowMicros() - withinMicros;
    pooling = !undecided.isEmpty();
    saveIfDue();
    List<Integer> left = nodes.stream().filter(node -> !shares(node, sinceMicros)).toList();
    left.stream().filter(node -> node != host.self()).forEach(this::ask);
    return left;
  }

  /** Runs the action once those nodes share this one's proposals, unless that takes too long. */
  public void afterPooling(List<Integer> nodes, Runnable action) {
    awaitPooling(nodes, host.loop().nowMicros(), action);
  }

  private void awaitPooling(List<Integer> nodes, long sinceMicros, Runnable action) {
    long waitedMicros = host.loop().nowMicros() - sinceMicros;
    if (notSharingProposals(nodes, waitedMicros).isEmpty()) {
      action.run();
    } else if (waitedMicros < host.layout().settings().paced(Timing.GIVE_UP_MICROS)) {
      host.loop().schedule(Timing.TICK_MICROS, () -> awaitPooling(nodes, sinceMicros, action));
    }
  }

  private boolean shares(int node, long sinceMicros) {
    Shown theirs = shown.get(node);
    return node == host.self()
        ? isDurable()
        : (theirs != null
            && theirs.askedAtMicros() >= sinceMicros
            && theirs.version() == host.layout().version()
            && theirs.undecided().containsAll(undecided));
  }

  /** Whether a restart would find all accepted changes, and all proposals that are pooled. */
  private boolean isDurable() {
    return saved.layout().version() == host.layout().version()
        && (!pooling || saved.pooled().containsAll(undecided));
  }

  private List<Proposal> pooled() {
    return pooling ? List.copyOf(undecided) : List.of();
  }

  private void ask(int node) {
    long now = host.loop().nowMicros();
    if (now - askedAtMicros.getOrDefault(node, Micros.BEGINNING) >= Timing.ROUND_TRIP_MICROS) {
      askedAtMicros.put(node, now);
      run = run == 0 ? host.random().nextLong() | 1 : run;
      pooling = !undecided.isEmpty();
      send(node, Purpose.QUESTION, run, now);
    }
  }

  /** Why this node gives no further finals, if its list of changes differs from a peer's. */
  public Optional<String> disagreement() {
    return differing.stream()
        .findFirst()
        .map(host.layout().cluster()::name)
        .map(
            peer ->
                "Its list of members differs from that of %s, so it gives no more finals. Empty the disks of the nodes on the smaller side, one at a time, or declare them gone."
                    .formatted(peer));
  }

  /** Takes an operator's word that those nodes' disks, and so their lists of changes, are lost. */
  public void forgetListsOf(Set<Integer> gone) {
    differing.removeAll(gone);
  }

  /** Adds to a gossip message how far this node has come. */
  public void writeSummary(WireWriter out) {
    int version = host.layout().version();
    out.varint(version).int32(digest(version)).int64(knownBeforeMicros);
  }

  /** Takes a peer's summary, and sends it the changes if it may lack some. */
  public void mergeSummary(int peer, WireReader in) {
    int version = in.natural();
    int digest = in.int32();
    long theirKnownBeforeMicros = timeMicros(in);
    if (version <= host.layout().version() && compare(peer, digest == digest(version))) {
      advance(theirKnownBeforeMicros);
    }
    if (version < host.layout().version() || pooling) {
      sendHistory(peer);
    }
  }

  /** Of the first so many accepted changes. Their ids are random. */
  private int digest(int version) {
    int digest = 0;
    for (Proposal accepted : host.layout().history().subList(0, version)) {
      digest = 31 * digest + Long.hashCode(accepted.id() ^ accepted.timeMicros());
    }
    return digest;
  }

  /** Notes whether a peer's list fits this node's, and returns that. */
  private boolean compare(int peer, boolean fits) {
    if (fits) {
      differing.remove(peer);
    } else if (host.layout().isMember(peer) && differing.add(peer)) {
      LOG.error("{}", disagreement().orElseThrow());
    }
    return fits;
  }

  /** Sends the accepted changes, and the accepted losses with them. */
  public void sendHistory(int peer) {
    send(peer, Purpose.NEWS, 0, 0);
  }

  private void send(int peer, Purpose purpose, long askersRun, long askedAt) {
    WireWriter out = MessageTopic.CHANGES.message().int64(knownBeforeMicros);
    out.list(host.layout().history(), (to, one) -> one.writeTo(to));
    lostHistory.writeTo(out);
    out.list(pooled(), (to, one) -> one.writeTo(to));
    host.network().send(peer, out.varint(purpose.ordinal()).int64(askersRun).int64(askedAt));
  }

  /**
   * Tells one member in each round, so that new and emptied nodes learn of the losses too. Peers
   * whose lists differed are asked again, since they may have been emptied.
   */
  private void spread() {
    if (!lostHistory.isEmpty()) {
      int[] members = host.layout().members();
      sendHistory(members[host.random().nextInt(members.length)]);
    }
    differing.removeIf(peer -> !host.layout().isMember(peer));
    differing.forEach(this::ask);
  }

  /** Takes a message of {@link MessageTopic#CHANGES}. */
  public void receive(int from, WireReader in) {
    long theirKnownBeforeMicros = timeMicros(in);
    List<Proposal> history = in.list(Proposal::read);
    List<LostHistory.Item> losses = LostHistory.read(in);
    List<Proposal> theirUndecided = in.list(Proposal::read);
    Purpose purpose = in.oneOf(PURPOSES);
    long askersRun = in.int64();
    long askedAt = in.int64();
    if (compare(from, host.layout().fits(history))) {
      learn(history, theirKnownBeforeMicros);
      lostHistory.addAll(losses);
      theirUndecided.forEach(this::add);
      pooling |= !undecided.isEmpty() && (purpose == Purpose.QUESTION || !theirUndecided.isEmpty());
      saveIfDue();
      if (purpose == Purpose.ANSWER && askersRun == run) {
        shown.put(from, new Shown(askedAt, history.size(), theirUndecided));
      }
    }
    if (purpose == Purpose.QUESTION && host.layout().isMember(from)) {
      // The question is repeated until the disk has caught up.
      send(from, isDurable() ? Purpose.ANSWER : Purpose.NEWS, askersRun, askedAt);
    }
  }

  private void adopt(Layout layout) {
    int before = host.layout().version();
    if (layout.version() > before) {
      host.adopt(layout);
      for (Proposal accepted : layout.history().subList(before, layout.version())) {
        LOG.info("The members have changed: {}.", accepted.change().describe(layout.cluster()));
      }
      saveIfDue();
    }
  }

  private void advance(long micros) {
    knownBeforeMicros = Math.max(knownBeforeMicros, micros);
    while (!undecided.isEmpty() && isDecided(undecided.first())) {
      undecided.pollFirst();
    }
    pooling &= !undecided.isEmpty();
    if (!awaited.isEmpty()) {
      awaited.keySet().stream().filter(this::isDecided).toList().forEach(p -> tell(p, verdict(p)));
    }
  }

  private boolean isDecided(Proposal proposal) {
    List<Proposal> history = host.layout().history();
    return proposal.timeMicros() < knownBeforeMicros
        || (!history.isEmpty()
            && Proposal.ORDER.compare(proposal, history.get(history.size() - 1)) <= 0);
  }

  /** With no objection, it never got into its lane, or was judged before a later change. */
  private ChangeOutcome verdict(Proposal decided) {
    Layout layout = host.layout();
    return layout.history().contains(decided)
        ? new ChangeOutcome.Accepted(layout)
        : layout
            .objection(decided.change())
            .<ChangeOutcome>map(ChangeOutcome.Rejected::new)
            .orElse(new ChangeOutcome.Unknown("The change was not saved in time. Ask again."));
  }

  private void tell(Proposal proposal, ChangeOutcome outcome) {
    Consumer<ChangeOutcome> done = awaited.remove(proposal);
    if (done != null) {
      host.loop().execute(() -> done.accept(outcome));
    }
  }

  private void saveIfDue() {
    long periodMicros = Math.min(MAX_UNSAVED_MICROS, host.layout().settings().horizonMicros());
    if (!isDurable() || knownBeforeMicros - saved.knownBeforeMicros() >= periodMicros) {
      saver.save(new SavedChanges(host.layout(), knownBeforeMicros, pooled()));
    }
  }

  private static long timeMicros(WireReader in) {
    long micros = in.int64();
    if (micros < Micros.BEGINNING || micros >= Micros.NEVER) {
      throw new MalformedException("The time of a peer's changes is out of range.");
    }
    return micros;
  }
}
