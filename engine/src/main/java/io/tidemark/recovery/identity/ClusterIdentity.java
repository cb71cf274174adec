package io.tidemark.recovery.identity;

import static io.tidemark.host.SavedIdentity.NONE;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.MessageTrailer;
import io.tidemark.host.Network;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster this node belongs to. Every message ends with the sender's identity, and a node
 * takes only those that have its own. The exceptions are the messages by which it gets one.
 *
 * <pre>
 * WAITING  -> CONFIRMED  by {@link FoundingPoll}, or by a member that is CONFIRMED
 * WAITING  -> BORROWED   by such a member that has records of losses which this node lacks
 * WAITING  -> BORROWED   no such member answers for a while, and all peers show the same identity
 * BORROWED -> CONFIRMED  by a member that is CONFIRMED, or once every member shows that identity
 * COPIED   -> CONFIRMED  likewise
 * COPIED   -> SAVED      its folder has caught up, or has been adopted
 * SAVED    -> CONFIRMED  as BORROWED, or by a member that is SAVED too
 * </pre>
 *
 * A restart makes CONFIRMED into SAVED, or into COPIED if the folder is a copy. A copy may be a
 * backup of an earlier cluster, so it confirms nobody. Nor does a node that has borrowed from it.
 * Only a member with the same records confirms, since a record may have changed the identity.
 */
public final class ClusterIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterIdentity.class);

  /** Peers that have just been heard are asked at once, up to so many in a period. */
  private static final int ASKS_PER_PERIOD = 6;

  private enum State {
    WAITING,
    BORROWED,
    COPIED,
    SAVED,
    CONFIRMED
  }

  /** Whether a node that has no mark of the founding may begin its lane. */
  private enum Permit {
    NOT_ASKED,
    ASKED,
    GIVEN
  }

  private final Host host;
  private final Worker worker;
  private final Network network = new Outgoing();

  /** By name, the peers whose last word showed an identity that this node does not have. */
  private final SortedMap<String, Integer> others = new TreeMap<>();

  private final BitSet agreeing = new BitSet();
  private final BitSet askedLately = new BitSet();
  private SavedIdentity saved;
  private State state;
  private boolean saving;
  private int epoch;

  /** The identity whose layout this engine has, while it lacks that one's records. */
  private Optional<Descent> awaited = Optional.empty();

  private int offered = NONE;

  /** Whether it has been told that no member had entries when the identity was drawn. */
  private boolean beganEmpty;

  private long othersSinceMicros;
  private int lastAsked;
  private Permit permit = Permit.NOT_ASKED;

  /** Answers repeat it, which shows that they were given after it was drawn. */
  private int question;

  /** Blocks while it reads the disk. */
  public ClusterIdentity(Host host, int epoch) throws IOException {
    this.epoch = epoch;
    this.host = host;
    worker = host.worker("identity", host.loop());
    saved = SavedIdentity.read(host.disk());
    state = number() == NONE ? State.WAITING : saved.borrowed() ? State.BORROWED : State.SAVED;
    lastAsked = host.self();
    agreeing.set(host.self());
  }

  /**
   * Starts from what the folder has saved.
   *
   * @param isGone whether an operator has declared a node gone, so that it need not be heard
   * @param lanesHaveBegun whether every founder's lane is known to have begun
   * @param isCopy whether the data folder may be another than the one that this node last wrote
   */
  public void start(IntPredicate isGone, BooleanSupplier lanesHaveBegun, BooleanSupplier isCopy) {
    if (isCopy.getAsBoolean()) {
      state = state == State.SAVED ? State.COPIED : state;
      // A backup from a cluster's first moments must not begin its lanes a second time.
      endFounding();
    }
    IntStream.of(host.layout().holders(host.self())).forEach(this::ask);
    Runnable review = () -> review(isGone, lanesHaveBegun, isCopy);
    review.run();
    host.loop().every(host.layout().settings().paced(Timing.RETRY_MICROS), review);
  }

  /** {@link SavedIdentity#NONE} while this node waits. After that it never changes. */
  public int number() {
    return saved.number();
  }

  public boolean isConfirmed() {
    return state == State.CONFIRMED;
  }

  /** The network through which all parts of the node must send. */
  public Network network() {
    return network;
  }

  /**
   * The host has the changes of that identity, which may be a rehearsal. Under this folder's epoch
   * they would pass for the parent's. So the node shows an epoch that no cluster has, which every
   * peer answers with its records, and takes nothing else until it has restarted with some.
   */
  public void awaitRecordsOf(Descent other) {
    epoch = other.identity();
    awaited = Optional.of(other);
  }

  public Optional<Descent> awaited() {
    return awaited;
  }

  /** Why the node stands still after {@link #awaitRecordsOf}, in words for an operator. */
  public Optional<String> awaitedRecords() {
    return awaited.map(
        other ->
            "This node has taken its list of members from the identity %08x, and waits for a node of that. If that was a rehearsal, restart this node."
                .formatted(other.identity()));
  }

  /** Returns false if the message must be dropped. */
  public boolean admits(int from, byte[] message) {
    if (awaited.isPresent()
        && message[0] != MessageTopic.LOSS_RECORDS.code()
        && !needsNoIdentity(from, message[0])) {
      return false;
    }
    int theirs = MessageTrailer.identityOf(message);
    if (theirs == number() && isConfirmed() && others.isEmpty()) {
      return true;
    }
    if (from != host.self() && host.layout().isMember(from)) {
      shownBy(name(from), theirs);
      if (theirs != NONE) {
        ask(from);
      }
    }
    boolean isSurvey = message[0] == MessageTopic.SURVEY.code();
    return (theirs == number() && (theirs != NONE || isSurvey))
        || needsNoIdentity(from, message[0]);
  }

  /** Notes the identity that a peer has shown. It may have joined without this node's knowledge. */
  public void shownBy(String peer, int theirs) {
    if (theirs == NONE || theirs == number()) {
      others.remove(peer);
      return;
    }
    if (others.isEmpty()) {
      othersSinceMicros = host.loop().nowMicros();
    }
    if (others.put(peer, theirs) == null && state != State.WAITING) {
      LOG.error("{}: {}", name(host.self()), describeConflict("this node", peer));
    }
  }

  /** The name of some node that is known to belong to a cluster, which may be this one. */
  Optional<String> knownMember() {
    return state != State.WAITING || saving
        ? Optional.of(name(host.self()))
        : others.keySet().stream().findFirst();
  }

  /** Notes that a cluster may be founded with this identity, while this process runs. */
  void expect(int offer) {
    offered = offer;
  }

  /**
   * Makes this node the first of a cluster, and calls back when that is saved. Its lanes begin anew
   * only if that identity is {@linkplain #expect expected}.
   */
  void found(int number, boolean allAreEmpty, Runnable done) {
    beganEmpty = allAreEmpty;
    join(
        number,
        State.CONFIRMED,
        () -> {
          IntStream.of(host.layout().members()).forEach(node -> send(node, true, 0));
          done.run();
        });
  }

  /**
   * Call it once every member has said that it knows no earlier life of this node's lane. Emptied
   * nodes say that too. So it counts only if one of them has had its disk since the founding. If
   * this node has not, it looks for such a member, and returns false until it has found one.
   */
  public boolean askToBeginLane() {
    if (!saved.founding() && permit == Permit.NOT_ASKED) {
      permit = Permit.ASKED;
      question = host.random().nextInt() | 1;
    }
    return saved.founding() || permit == Permit.GIVEN;
  }

  /**
   * Whether this process has run since it consented to found a cluster of empty nodes, and has not
   * yet seen every lane begin. It then knows what its own lane has done, and no disk can make it
   * forget that. One that still waits may turn out to be such a process, and no lane's message
   * reaches it.
   */
  public boolean sawFounding() {
    return state == State.WAITING || (beganEmpty && saved.founding() && offered == number());
  }

  /** Why a node that has heard of a cluster does not belong to it yet. */
  Optional<String> whyNotJoined() {
    if (state != State.WAITING) {
      return Optional.empty();
    }
    return Optional.of(
        dissenter()
            .map(peer -> describeConflict(others.firstKey(), peer))
            .orElse("Its data folder is empty, and it is joining the cluster."));
  }

  /** Names a member that has another cluster's folder, in words for an operator. */
  public Optional<String> conflict() {
    if (others.isEmpty()) {
      return Optional.empty();
    }
    return others.keySet().stream()
        .filter(peer -> host.layout().isMember(host.layout().cluster().numberOf(peer)))
        .findFirst()
        .map(peer -> describeConflict("this node", peer));
  }

  /** Takes a message of {@link MessageTopic#IDENTITY}, with what its trailer showed. */
  public void receive(int from, int theirs, int theirEpoch, WireReader in) {
    boolean isAnswer = in.bool();
    int theirQuestion = in.int32();
    State theirState = State.values()[in.below(State.values().length)];
    boolean isFounding = in.bool();
    boolean saysBeganEmpty = in.bool();
    if (state == State.WAITING) {
      if (theirState == State.CONFIRMED && theirs != NONE && !saving) {
        beganEmpty = saysBeganEmpty;
        join(theirs, theirEpoch == epoch ? State.CONFIRMED : State.BORROWED, () -> {});
      }
    } else if (theirs == number() && from != host.self()) {
      agreeing.set(from);
      if (theirState == State.CONFIRMED || (theirState == State.SAVED && state == State.SAVED)) {
        confirm();
      }
      if (permit == Permit.ASKED && isAnswer && theirQuestion == question && isFounding) {
        permit = Permit.GIVEN;
      }
    }
    if (!isAnswer) {
      send(from, true, theirQuestion);
    }
  }

  private void review(IntPredicate isGone, BooleanSupplier lanesHaveBegun, BooleanSupplier isCopy) {
    if (state == State.COPIED && !isCopy.getAsBoolean()) {
      state = State.SAVED;
    }
    if (state == State.WAITING) {
      borrowIfUndisputed();
    } else if (!isConfirmed()
        && IntStream.of(host.layout().members()).allMatch(isGone.or(agreeing::get))) {
      confirm();
    }
    if ((saved.founding() || permit != Permit.NOT_ASKED) && lanesHaveBegun.getAsBoolean()) {
      endFounding();
    }
    askedLately.clear();
    if (hasQuestion()) {
      int[] members = host.layout().members();
      lastAsked = (lastAsked + 1) % members.length;
      ask(members[lastAsked]);
    }
    if (state == State.COPIED) {
      // If all folders are copies, each member must be heard.
      IntStream.of(host.layout().members())
          .filter(isGone.or(agreeing::get).negate())
          .limit(ASKS_PER_PERIOD / 2)
          .forEach(this::ask);
    }
  }

  private void borrowIfUndisputed() {
    long waitedMicros = host.loop().nowMicros() - othersSinceMicros;
    if (!saving
        && !others.isEmpty()
        && dissenter().isEmpty()
        && waitedMicros >= host.layout().settings().paced(Timing.SILENCE_MICROS)) {
      join(others.values().iterator().next(), State.BORROWED, () -> {});
    }
  }

  /** One of {@link #others} whose identity is not that of the first. */
  private Optional<String> dissenter() {
    return others.entrySet().stream()
        .filter(peer -> !peer.getValue().equals(others.get(others.firstKey())))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** The identity is on the disk before anything else of its cluster can be. */
  private void join(int number, State next, Runnable done) {
    if (state != State.WAITING || saving) {
      throw new IllegalStateException("A node takes only one identity.");
    }
    saving = true;
    var identity = new SavedIdentity(number, next == State.BORROWED, number == offered);
    save(
        identity,
        () -> {
          saving = false;
          saved = identity;
          state = next;
          others.values().removeAll(Set.of(number));
          LOG.info(
              "{}: It now belongs to the cluster with the identity {}.",
              name(host.self()),
              Integer.toHexString(number));
          done.run();
        });
  }

  private void confirm() {
    state = State.CONFIRMED;
    if (saved.borrowed()) {
      saved = new SavedIdentity(number(), false, saved.founding());
      save(saved, () -> {});
    }
  }

  /** Gives up the mark of the founding, if this node has it. */
  private void endFounding() {
    permit = Permit.NOT_ASKED;
    saved = new SavedIdentity(number(), saved.borrowed(), false);
    worker.submit(
        () -> {
          SavedIdentity.endFounding(host.disk());
          return null;
        },
        unused -> {});
  }

  private void save(SavedIdentity identity, Runnable done) {
    worker.submit(
        () -> {
          identity.write(host.disk());
          return null;
        },
        unused -> done.run());
  }

  private boolean hasQuestion() {
    return !isConfirmed() || permit == Permit.ASKED;
  }

  private void ask(int node) {
    if (hasQuestion()
        && node != host.self()
        && !askedLately.get(node)
        && askedLately.cardinality() < ASKS_PER_PERIOD) {
      askedLately.set(node);
      send(node, false, question);
    }
  }

  private void send(int to, boolean isAnswer, int asked) {
    network.send(
        to,
        MessageTopic.IDENTITY
            .message()
            .bool(isAnswer)
            .int32(asked)
            .varint(state.ordinal())
            .bool(saved.founding())
            .bool(beganEmpty));
  }

  private boolean needsNoIdentity(int peer, byte topic) {
    return peer == host.self()
        || topic == MessageTopic.IDENTITY.code()
        || topic == MessageTopic.FOUNDING.code();
  }

  private static String describeConflict(String one, String other) {
    return "The data folders of %s and of %s are from two clusters with the same id, so they ignore each other. Stop the node whose folder is from the cluster that was given up, move that folder away, and start it empty."
        .formatted(one, other);
  }

  private String name(int node) {
    return host.layout().cluster().name(node);
  }

  private final class Outgoing implements Network {
    @Override
    public void send(int to, Slices message, int payloadBytes) {
      if (maySend(to, message)) {
        host.network().send(to, MessageTrailer.append(message, epoch, number()), payloadBytes);
      }
    }

    @Override
    public void sendBulk(int to, Slices message, int payloadBytes) {
      if (maySend(to, message)) {
        host.network().sendBulk(to, MessageTrailer.append(message, epoch, number()), payloadBytes);
      }
    }

    private boolean maySend(int to, Slices message) {
      return state != State.WAITING
          || message.firstByte() == MessageTopic.SURVEY.code()
          || needsNoIdentity(to, message.firstByte());
    }

    @Override
    public long bulkBacklogBytes(int to) {
      return host.network().bulkBacklogBytes(to);
    }

    @Override
    public void expedite(int to) {
      host.network().expedite(to);
    }

    @Override
    public long backlogBytes(int to) {
      return host.network().backlogBytes(to);
    }

    @Override
    public long detourMicros(int to) {
      return host.network().detourMicros(to);
    }
  }
}
