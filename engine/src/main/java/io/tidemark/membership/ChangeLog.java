package io.tidemark.membership;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Permits;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
 * them. So its record has all that the members {@linkplain #known know}. Should two nodes' lists of
 * changes differ all the same, both stop their frontiers.
 *
 * <p>The {@link OperationKeys} come the same way, and are complete as far as the changes are. So a
 * node takes a peer's word for a stretch of time only if that has no key, or comes with its keys.
 *
 * <p>Use it on the node's loop.
 */
public final class ChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);

  /** A start of the whole cluster reads up to this much of the lanes again, to look for changes. */
  private static final long MAX_UNSAVED_MICROS = Timing.BACKGROUND_MICROS / 20;

  /** In one message, unless more have the same time. */
  private static final int MAX_KEYS_SENT = 4_000;

  private static final ChangeOutcome STALLED =
      new ChangeOutcome.Unknown(
          "Finals are stalled or held back, and the cluster changes only once they go on. Ask again.");

  private static final ChangeOutcome VOID =
      new ChangeOutcome.Unknown("A loss has only just been accepted. Ask again.");

  /**
   * What a node has made of the proposals that its feeds have brought.
   *
   * @param version that of its layout
   * @param newestKeyMicros the time of its last use of a key before {@code knownBeforeMicros}
   * @param undecided with the later uses of keys
   */
  public record Pending(
      int version, long knownBeforeMicros, long newestKeyMicros, List<Proposal> undecided) {
    public static final Pending NONE =
        new Pending(0, Micros.BEGINNING, Micros.BEGINNING, List.of());

    public WireWriter writeTo(WireWriter out) {
      return out.varint(version)
          .int64(knownBeforeMicros)
          .int64(newestKeyMicros)
          .list(undecided, (to, one) -> one.writeTo(to));
    }

    public static Pending read(WireReader in) {
      return new Pending(in.natural(), timeMicros(in), timeMicros(in), in.list(Proposal::read));
    }
  }

  private final Host host;
  private final LostStatements lost;
  private final Supplier<Permits> permits;
  private final ChangeSaver saver;

  private final TreeSet<Proposal> undecided = new TreeSet<>(Proposal.ORDER);
  private final Map<Proposal, Consumer<ChangeOutcome>> awaited = new TreeMap<>(Proposal.ORDER);
  private final OperationKeys keys = new OperationKeys();
  private long knownBeforeMicros = Micros.BEGINNING;

  /** The record of a loss has no keys, so the peers are asked for those that it has passed over. */
  private long keysWantedFromMicros = Micros.NEVER;

  private long keysWantedUntilMicros = Micros.BEGINNING;

  /** By the loop's clock: when they became wanted, or a peer last showed that it has some. */
  private long keysOfferedAtMicros;

  /** The newest use that a record knows to exist. Silence is no proof that it does not. */
  private long neededKeyMicros = Micros.BEGINNING;

  private boolean awaitsStoredKeys;
  private boolean isSaving = true;
  private Runnable onAdoption = () -> {};

  /** The peers whose lists of changes neither extend this node's nor are extended by it. */
  private final Set<Integer> differing = new TreeSet<>();

  /** Blocks while it reads the disk, and gives the host the newest layout that it finds there. */
  public ChangeLog(Host host, LostStatements lost, Supplier<Permits> permits) throws IOException {
    this.host = host;
    this.lost = lost;
    this.permits = permits;
    Optional<SavedChanges> found = SavedChanges.read(host.disk());
    boolean hasTrace = SavedChanges.hasTraceOn(host.disk());
    SavedChanges saved =
        found.orElseGet(
            () ->
                new SavedChanges(
                    new Layout(host.layout().founding()),
                    Micros.BEGINNING,
                    List.of(),
                    List.of(),
                    hasTrace));
    saver = new ChangeSaver(host, saved);
    saved.keyUses().forEach(keys::add);
    learn(saved.layout().history(), saved.knownBeforeMicros());

    host.loop().every(Timing.REFRESH_MICROS, this::saveIfDue);
    host.loop()
        .every(host.layout().settings().paced(Timing.REFRESH_MICROS), this::askDifferingPeers);
  }

  /** The listener is called when the host has a new layout, before its changes count as known. */
  public void onAdoption(Runnable listener) {
    onAdoption = listener;
  }

  /** The host's layout has every accepted change that is earlier than this. */
  public long knownBeforeMicros() {
    return knownBeforeMicros;
  }

  /** The same for this node's disk. The lanes must keep all later proposals. */
  public long savedBeforeMicros() {
    return saver.savedBeforeMicros();
  }

  /** That of the layout on this node's disk. */
  public int savedVersion() {
    return saver.savedVersion();
  }

  /** Whether the disk's record was lost, at this start or before, so changes may be forgotten. */
  public boolean hasLostRecord() {
    return saver.isBeingRebuilt();
  }

  /** Takes a time that is no earlier than this node's start. No lost record had a later change. */
  public void noteStartedBy(long micros) {
    if (knownBeforeMicros >= micros) {
      saver.noteRebuilt();
    }
  }

  /** No lane that the host's layout does not count can hold anything earlier than this. */
  public long lanesKnownBeforeMicros() {
    return knownBeforeMicros == Micros.BEGINNING || !differing.isEmpty()
        ? Micros.BEGINNING
        : knownBeforeMicros + Layout.ACTIVATION_DELAY_MICROS;
  }

  /** It has every use that is earlier than {@link #knownBeforeMicros}, and those that have come. */
  public OperationKeys keys() {
    return keys;
  }

  /**
   * Whether {@link #keys} lacks some that a peer or the cold store may yet give. After a restore no
   * peer has them, so the wait for peers ends, unless there is a {@link #missingKeyMicros}.
   */
  public boolean awaitsKeys() {
    return keysWantedFromMicros != Micros.NEVER
        && (awaitsStoredKeys
            || missingKeyMicros().isPresent()
            || host.loop().nowMicros() - keysOfferedAtMicros
                < host.layout().settings().paced(Timing.EXPIRY_MICROS));
  }

  /** The same for one kind. Uses of prefixes expire soon, and are not awaited beyond that. */
  public boolean awaitsKeys(MemberChange.Operation operation) {
    long lifetimeMicros = OperationKeys.PREFIX_HORIZONS * host.layout().settings().horizonMicros();
    return awaitsKeys()
        && (operation != MemberChange.Operation.PREFIX
            || keysWantedUntilMicros >= knownBeforeMicros - lifetimeMicros);
  }

  /** The time of a use that a record names, that has not expired, and that has not come. */
  public OptionalLong missingKeyMicros() {
    return neededKeyMicros > Micros.BEGINNING
            && neededKeyMicros >= keysWantedFromMicros
            && neededKeyMicros >= knownBeforeMicros - OperationKeys.LIFETIME_MICROS
        ? OptionalLong.of(neededKeyMicros)
        : OptionalLong.empty();
  }

  /** Unless a peer sends the keys, they are awaited until {@link #takeStoredKeys}. */
  public void awaitStoredKeys() {
    awaitsStoredKeys = true;
  }

  /** A table that has a use has all earlier ones. */
  public void takeStoredKeys(List<Proposal> uses) {
    uses.forEach(keys::add);
    awaitsStoredKeys = false;
    if (uses.stream().anyMatch(use -> use.timeMicros() >= neededKeyMicros)) {
      stopMissingKey();
    }
  }

  /** It has come, or an operator has given it up. */
  public void stopMissingKey() {
    missingKeyMicros().ifPresent(micros -> keysWantedFromMicros = micros + 1);
  }

  /** As {@link #knownBeforeMicros}, but not beyond the keys that are still awaited. */
  public long knownWithKeysBeforeMicros() {
    return awaitsKeys() ? keysKnownBeforeMicros() : knownBeforeMicros;
  }

  /** Takes a proposal that came on a feed. It may come any number of times. */
  public void add(Proposal proposal) {
    if (proposal.change() instanceof MemberChange.KeyUse) {
      keys.add(proposal);
    } else if (!isDecided(proposal)) {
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
      if (!permits.get().allows(Permits.Action.DECIDE_CHANGES)) {
        return;
      }
      Proposal next = undecided.pollFirst();
      if (lost.voids(next)) {
        tell(next, VOID);
        continue;
      }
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

  /** Whether a proposal that has come on a feed is yet to be accepted. */
  public boolean expectsChange() {
    return undecided.stream().anyMatch(one -> host.layout().objection(one.change()).isEmpty());
  }

  public boolean hasUndecidedBefore(long micros) {
    return !undecided.isEmpty() && undecided.first().timeMicros() < micros;
  }

  /** Takes the changes that another node has accepted, which are all those before a time. */
  public void learn(List<Proposal> history, long theirKnownBeforeMicros) {
    adopt(host.layout().upTo(history));
    advance(theirKnownBeforeMicros);
  }

  /** The host's layout is about to have changes that this folder's cluster may never have had. */
  public void stopSaving() {
    isSaving = false;
  }

  public Pending pending() {
    return new Pending(
        host.layout().version(),
        knownBeforeMicros,
        keys.newestBefore(knownBeforeMicros),
        Stream.concat(undecided.stream(), keys.since(knownBeforeMicros).stream()).toList());
  }

  /**
   * Takes what another node's feeds have brought, so that this node's need not bring it again.
   * Returns false, having taken nothing, if that node has changes or keys that this one may lack.
   */
  public boolean resume(Pending theirs) {
    if (theirs.version() > host.layout().version() || mayLackKeyOf(theirs.newestKeyMicros())) {
      return false;
    }
    advance(theirs.knownBeforeMicros());
    theirs.undecided().forEach(this::add);
    return true;
  }

  private boolean mayLackKeyOf(long timeMicros) {
    return timeMicros > Micros.BEGINNING && timeMicros >= knownBeforeMicros;
  }

  /** Calls back once: when the proposal has been judged, or when that has taken too long. */
  public void await(Proposal proposal, Consumer<ChangeOutcome> done) {
    awaited.put(proposal, done);
    host.loop()
        .schedule(
            host.layout().settings().paced(Timing.GIVE_UP_MICROS), () -> tell(proposal, STALLED));
  }

  /** For the record of a loss. */
  public KnownChanges known() {
    return new KnownChanges(
        host.layout().history(),
        knownBeforeMicros,
        List.copyOf(undecided),
        keys.newestBefore(savedBeforeMicros()));
  }

  /** Takes what the record of a loss has. A disk that took no part in it may not fit. */
  public void recall(KnownChanges recorded) {
    if (host.layout().fits(recorded.accepted())) {
      if (recorded.knownBeforeMicros() > knownBeforeMicros) {
        keysWantedFromMicros = Math.min(keysWantedFromMicros, knownBeforeMicros);
        keysWantedUntilMicros = recorded.knownBeforeMicros();
        keysOfferedAtMicros = host.loop().nowMicros();
      }
      neededKeyMicros = Math.max(neededKeyMicros, recorded.newestKeyMicros());
      learn(recorded.accepted(), recorded.knownBeforeMicros());
      recorded.undecided().forEach(this::add);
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

  public boolean differsFrom(int peer) {
    return differing.contains(peer);
  }

  /** Takes an operator's word that those nodes' disks, and so their lists of changes, are lost. */
  public void forgetListsOf(Set<Integer> gone) {
    differing.removeAll(gone);
  }

  /** Adds to a gossip message how far this node has come. */
  public void writeSummary(WireWriter out) {
    history().whole().writeTo(out).int64(knownBeforeMicros);
    out.int64(keys.newestBefore(knownBeforeMicros)).int64(keysKnownBeforeMicros());
  }

  private long keysKnownBeforeMicros() {
    return Math.min(keysWantedFromMicros, knownBeforeMicros);
  }

  /** Takes a peer's summary, and sends it the changes and keys that it may lack. */
  public void mergeSummary(int peer, WireReader in) {
    var theirs = ChangeHistory.Prefix.read(in);
    long theirKnownBeforeMicros = timeMicros(in);
    long theirNewestKeyMicros = timeMicros(in);
    long theirKeysBeforeMicros = timeMicros(in);
    if (hasChangesOf(peer, theirs) && !mayLackKeyOf(theirNewestKeyMicros)) {
      advance(theirKnownBeforeMicros);
    }
    if (theirs.size() < host.layout().version()) {
      send(peer, history().startsWith(theirs) ? theirs : ChangeHistory.Prefix.NONE, false);
    }
    if (theirKeysBeforeMicros > keysWantedFromMicros) {
      keysOfferedAtMicros = host.loop().nowMicros();
    }
    long newestKeyMicros = keys.newestBefore(knownBeforeMicros);
    if (theirKeysBeforeMicros < Math.min(theirKnownBeforeMicros, keysKnownBeforeMicros())) {
      sendKeys(peer, theirKeysBeforeMicros, keysKnownBeforeMicros());
    } else if (newestKeyMicros > Micros.BEGINNING && newestKeyMicros >= theirKnownBeforeMicros) {
      sendKeys(peer, theirKnownBeforeMicros, knownBeforeMicros);
    }
  }

  private boolean hasChangesOf(int peer, ChangeHistory.Prefix theirs) {
    return theirs.size() <= host.layout().version() && compare(peer, history().startsWith(theirs));
  }

  /** Sends all uses in that stretch of time, or in a first part of it. */
  private void sendKeys(int peer, long fromMicros, long endMicros) {
    List<Proposal> uses = new ArrayList<>();
    long untilMicros = endMicros;
    for (Proposal use : keys.since(fromMicros)) {
      if (use.timeMicros() >= untilMicros) {
        break;
      }
      uses.add(use);
      untilMicros = uses.size() == MAX_KEYS_SENT ? use.timeMicros() + 1 : untilMicros;
    }
    WireWriter out = MessageTopic.CHANGES.message().bool(true);
    history().whole().writeTo(out).int64(fromMicros).int64(untilMicros);
    host.network().send(peer, out.list(uses, (to, one) -> one.writeTo(to)));
  }

  private void receiveKeys(int peer, WireReader in) {
    var theirs = ChangeHistory.Prefix.read(in);
    long fromMicros = timeMicros(in);
    long untilMicros = timeMicros(in);
    in.list(Proposal::read).forEach(keys::add);
    if (fromMicros <= keysWantedFromMicros && keysWantedFromMicros < untilMicros) {
      keysWantedFromMicros = untilMicros < keysWantedUntilMicros ? untilMicros : Micros.NEVER;
    }
    if (hasChangesOf(peer, theirs) && fromMicros <= knownBeforeMicros) {
      advance(untilMicros);
    }
  }

  private ChangeHistory history() {
    return host.layout().history();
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

  /** Sends all accepted changes. */
  public void sendHistory(int peer) {
    send(peer, ChangeHistory.Prefix.NONE, false);
  }

  /** Sends the changes after those that the peer is known to have. */
  private void send(int peer, ChangeHistory.Prefix known, boolean wantsAnswer) {
    WireWriter out = MessageTopic.CHANGES.message().bool(false).int64(knownBeforeMicros);
    out.int64(keys.newestBefore(knownBeforeMicros));
    ChangeLists.after(history(), known).write(known.writeTo(out), history());
    host.network().send(peer, out.bool(wantsAnswer));
  }

  /**
   * Peers whose lists differed may have been emptied since, and gossip may not come to them soon.
   */
  private void askDifferingPeers() {
    differing.removeIf(peer -> !host.layout().isMember(peer));
    differing.forEach(peer -> send(peer, ChangeHistory.Prefix.NONE, true));
  }

  /** Takes a message of {@link MessageTopic#CHANGES}. */
  public void receive(int from, WireReader in) {
    boolean hasKeys = in.bool();
    if (hasKeys) {
      receiveKeys(from, in);
    } else {
      receiveHistory(from, in);
    }
  }

  private void receiveHistory(int from, WireReader in) {
    long theirKnownBeforeMicros = timeMicros(in);
    long theirNewestKeyMicros = timeMicros(in);
    var known = ChangeHistory.Prefix.read(in);
    if (!history().startsWith(known)) {
      // The sender has answered a process that had another disk.
      return;
    }
    List<Proposal> history = ChangeLists.after(history(), known).read(in);
    boolean wantsAnswer = in.bool();
    if (compare(from, host.layout().fits(history))) {
      learn(
          history, mayLackKeyOf(theirNewestKeyMicros) ? Micros.BEGINNING : theirKnownBeforeMicros);
    }
    if (wantsAnswer && host.layout().isMember(from)) {
      sendHistory(from);
    }
  }

  private void adopt(Layout layout) {
    int before = host.layout().version();
    if (layout.version() > before) {
      host.adopt(layout);
      onAdoption.run();
      for (Proposal accepted : layout.history().subList(before, layout.version())) {
        LOG.info("The cluster has changed: {}.", accepted.change().describe(layout.cluster()));
      }
      saveIfDue();
    }
  }

  private void advance(long micros) {
    knownBeforeMicros = Math.max(knownBeforeMicros, micros);
    while (!undecided.isEmpty() && isDecided(undecided.first())) {
      undecided.pollFirst();
    }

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
    return layout.history().contains(decided.asAccepted())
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
    if (!isSaving) {
      return;
    }
    long periodMicros = Math.min(MAX_UNSAVED_MICROS, host.layout().settings().horizonMicros());
    // A restart must ask again for the keys that have not come.
    long beforeMicros = knownWithKeysBeforeMicros();
    if (saver.savedVersion() != host.layout().version()
        || beforeMicros - saver.savedBeforeMicros() >= periodMicros) {
      keys.expire(knownBeforeMicros);
      keys.expirePrefixes(knownBeforeMicros, host.layout().settings().horizonMicros());
      saver.save(host.layout(), beforeMicros, List.copyOf(keys.since(Micros.BEGINNING)));
    }
  }

  static long timeMicros(WireReader in) {
    long micros = in.int64();
    if (micros < Micros.BEGINNING || micros >= Micros.NEVER) {
      throw new MalformedException("The time of a peer's changes is out of range.");
    }
    return micros;
  }
}
