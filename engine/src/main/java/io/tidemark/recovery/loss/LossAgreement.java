package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.history.Boundary;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.ReplacedException;
import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in agreeing on records, and in passing them on. Use it on the node's loop. */
public final class LossAgreement {
  private static final Calls.Kind[] KINDS = Calls.Kind.values();
  private static final Logger LOG = LoggerFactory.getLogger(LossAgreement.class);

  private static final String LOST_CHANGE =
      "Its data folder has a change to the members or an SQL statement that the cluster has gone on without, after an accepted loss. So the others ignore it. Stop it, move the folder away, and start it empty.";

  private static final String REPLACED =
      "An operator has accepted the loss of this node's disk while it ran, so this process is no longer listened to.";

  private static final String TWO_CLUSTERS =
      "%s has gone on from this cluster under the new identity %08x, and this node's folder is still of %08x. So they are two clusters, which ignore each other. To make this node one of the other, stop it, export its events with 'tidemark audit --given-up', move its folder away, and start it empty.";

  private final NodeParts node;
  private final Host host;
  private final LossStore store;
  private final Calls calls;
  private final Participant participant;

  /** When each node last showed records that don't fit these. It does so as long as it runs. */
  private final Map<Integer, Long> conflictAtMicros = new TreeMap<>();

  /** The last fork that this folder has heard of, and has not followed. */
  private Optional<Fork> outlived = Optional.empty();

  private Optional<Attempt> attempt = Optional.empty();
  private int highestRound;
  private boolean isExiting;

  public LossAgreement(NodeParts node, LossStore store) {
    this.node = node;
    this.store = store;
    host = node.host();
    calls = new Calls(host);
    participant = new Participant(node, store, calls);
    // Gossip has forgotten this, and an owner that began earlier would compute without lost
    // entries.
    for (LossRecord record : records().list()) {
      for (int column = 0; column < host.layout().columns(); column++) {
        node.progress().columnStored(column, record.storedBeforeMicros());
      }
    }
    store.missed().ifPresent(notice -> host.loop().execute(() -> take(notice)));
  }

  /** As {@link NodeParts#identity}. */
  public int identity() {
    return node.identity().getAsInt();
  }

  public LossRecords records() {
    return store.records();
  }

  /**
   * What is left on the nodes that have answered a survey, with all that this one knows of the
   * lanes.
   */
  public Remains remains(Map<Integer, Holdings> surveyed, Set<Integer> named) {
    Map<Integer, Holdings> all = new TreeMap<>(surveyed);
    all.put(host.self(), participant.holdings());
    return new Remains(host.layout(), records(), all, ColdReport.NONE, named);
  }

  /**
   * How many records are in force, without those of format 8. It is -1 for a folder that was given
   * up, so that not even an empty node takes its layout.
   */
  public int lossCount() {
    return store.missed().isPresent() ? -1 : store.newestCount();
  }

  /** For a survey. */
  public Holdings holdings() {
    List<StoredLane> lanes =
        IntStream.of(node.journal().lanes())
            .filter(lane -> lane < host.layout().cluster().size())
            .mapToObj(participant::copyOf)
            .toList();
    boolean archivesMatter = !records().list().isEmpty();
    return new Holdings(
        store.frozen().isPresent(),
        lanes,
        archivesMatter ? PartitionTimes.archivedIn(node.history()) : PartitionTimes.NONE);
  }

  /**
   * Has a record made. The nodes finish that by themselves once any is frozen. All who are told the
   * same word pass it to the same node, so that attempts seldom compete.
   */
  public void accept(Word word) {
    word.participants(host.layout())
        .findFirst()
        .ifPresent(first -> host.network().send(first, word.writeTo(Calls.Kind.LEAD.message(0))));
  }

  /** Present if the node knows that the cluster has gone on without its folder. */
  public Optional<String> givenUp() {
    return store
        .missed()
        .map(notice -> notice.includes(host.layout().history()) ? REPLACED : LOST_CHANGE);
  }

  /** Why the node stands still for a record, in words for an operator. */
  public Optional<String> unfinished() {
    if (!store.isInstalling() && store.frozen().isEmpty()) {
      return Optional.empty();
    } else if (attempt.flatMap(Attempt::refusal).isPresent()) {
      return attempt.flatMap(Attempt::refusal);
    }
    List<String> awaited =
        attempt.stream()
            .flatMapToInt(Attempt::awaited)
            .mapToObj(host.layout().cluster()::name)
            .toList();
    return Optional.of(
        "This node stands still until every remaining member has saved the record of an accepted loss."
            + (awaited.isEmpty() ? "" : " It waits for " + String.join(", ", awaited) + ".")
            + " If one of them is lost too, run the command again and name it."
            + coldProblem().map(problem -> " " + problem).orElse(""));
  }

  /** Why this node can't read what a record needs from the cold store, in words for an operator. */
  public Optional<String> coldProblem() {
    return participant.coldProblem().or(() -> attempt.flatMap(Attempt::coldProblem));
  }

  /** Why that run of the command will make no record, in words for an operator. */
  public Optional<String> refusalOf(long run) {
    return attempt.filter(open -> open.ballot.word().run() == run).flatMap(Attempt::refusal);
  }

  /** Names the running nodes that this one ignores for their records, in words for an operator. */
  public Optional<String> conflict() {
    if (store.missed().isPresent()) {
      return givenUp();
    }
    long sinceMicros = host.loop().nowMicros() - Timing.GIVE_UP_MICROS;
    List<Integer> others =
        conflictAtMicros.entrySet().stream()
            .filter(one -> one.getValue() > sinceMicros)
            .map(Map.Entry::getKey)
            .toList();
    return others.isEmpty() ? Optional.empty() : Optional.of(describeConflictWith(others));
  }

  private String describeConflictWith(List<Integer> others) {
    String names = String.join(", ", others.stream().map(host.layout().cluster()::name).toList());
    if (outlived.isPresent()) {
      return TWO_CLUSTERS.formatted(names, outlived.get().identity(), identity());
    }
    return "This node has accepted other losses than %s, so they ignore each other. Empty the folders that the cluster has gone on without."
        .formatted(names);
  }

  /** Takes a message of {@link MessageTopic#LOSS}. */
  public void receive(int from, WireReader in) {
    Calls.Kind kind = in.oneOf(KINDS);
    long id = in.int64();
    if (store.isInstalling()) {
      return;
    }
    switch (kind) {
      case LEAD -> {
        Word word = Word.read(in);
        attempt
            .filter(
                open ->
                    open.refusal().isPresent()
                        ? !open.ballot.word().equals(word)
                        : open.needsAnyOf(word.absent()))
            .ifPresent(Attempt::end);
        lead(word);
      }
      case REMIND -> {
        Ballot ballot = Ballot.read(in);
        highestRound = Math.max(highestRound, ballot.round());
        if (!followsAnotherSince(ballot)) {
          lead(
              store
                  .frozen()
                  .map(LossState.Frozen::ballot)
                  .filter(own -> own.round() > ballot.round())
                  .orElse(ballot)
                  .word());
        }
      }
      case FREEZE,
          LIST_STORE,
          LEARN,
          GATHER,
          READ_OWNER,
          READ_LOG,
          SEARCH_LOG,
          READ_TRAIL,
          READ_DUMP,
          SAVE ->
          participant.onRequest(from, kind, id, in);
      case ANSWER -> calls.onAnswer(id, in);
      case REFUSAL -> {
        highestRound = Math.max(highestRound, Ballot.readRound(in));
        calls.onRefusal(id);
      }
    }
  }

  /** A reminder must not start an attempt against a later one of another coordinator. */
  private boolean followsAnotherSince(Ballot ballot) {
    return store
        .frozen()
        .map(LossState.Frozen::ballot)
        .filter(own -> own.coordinator() != host.self() && Ballot.ORDER.compare(own, ballot) > 0)
        .isPresent();
  }

  /** Nobody is frozen before the coordinator knows the time, which the record needs. */
  private void lead(Word word) {
    if (attempt.filter(open -> !open.isOver()).isEmpty()
        && records().madeBy(word.run()).isEmpty()
        && node.clock().passedMicros() != Micros.BEGINNING) {
      store.frozen().ifPresent(own -> highestRound = Math.max(highestRound, own.ballot().round()));
      var ballot =
          new Ballot(++highestRound, word.ballotId(host.random().nextLong()), host.self(), word);
      attempt = Optional.of(new Attempt(node, records(), calls, ballot, this::announce));
      attempt.get().start();
    }
  }

  /** Whoever misses this is told when it next sends a message to a node that has restarted. */
  private void announce(RecordsNotice notice) {
    byte[] message = notice.toMessage().toBytes();
    IntStream.of(host.layout().members())
        .forEach(member -> host.network().send(member, message, 0));
  }

  /** Takes a message of {@link MessageTopic#LOSS_RECORDS}, from any epoch. */
  public void receiveRecords(int from, WireReader in) {
    RecordsNotice notice = RecordsNotice.read(in, new ChangeLists());
    Optional<Fork> left = outlivedFork(notice.records());
    outlived = left.or(() -> outlived);
    if ((left.isPresent() || !records().fits(notice.records()))
        && conflictAtMicros.put(from, host.loop().nowMicros()) == null) {
      LOG.error("{}", describeConflictWith(List.of(from)));
    }
    if (left.isEmpty()) {
      take(notice);
    }
  }

  /** The next change of identity in those records, if this folder must stay with the parent. */
  private Optional<Fork> outlivedFork(LossRecords theirs) {
    Optional<LossRecord> voted =
        store.frozen().flatMap(LossState.Frozen::vote).map(Ballot.Vote::record);
    int identity = identity();
    return theirs.agreed().stream()
        .filter(record -> !voted.equals(Optional.of(record)))
        .flatMap(record -> record.fork().stream())
        .filter(fork -> fork.parent() == identity && outlives(fork.joinsBeforeMicros()))
        .findFirst();
  }

  /**
   * Whether this folder is current, and knows that its cluster has committed an entry from that
   * time or a later one. A closed lane's frontier shows no time.
   */
  public boolean outlives(long micros) {
    return store.missed().isEmpty()
        && node.lanes().hasCurrentCopy()
        && IntStream.range(0, host.layout().cluster().size())
                .mapToObj(this::committedTimesOf)
                .flatMapToLong(times -> times)
                .filter(time -> time < Micros.NEVER)
                .reduce(Micros.BEGINNING, Math::max)
            >= micros;
  }

  private LongStream committedTimesOf(int lane) {
    return LongStream.concat(
        node.lanes().evidence(lane).stream().mapToLong(CommitPoint::frontierMicros),
        participant.edgesOf(lane).stream().mapToLong(Boundary::latestMicros));
  }

  private void take(RecordsNotice notice) {
    LossRecords merged = records().merge(notice.records());
    if (merged.equals(records()) || store.isInstalling() || isExiting) {
      return;
    }
    boolean isLater = merged.agreed().size() > records().agreed().size();
    // A layout can't shrink. The sender may only lag, so each notice is judged afresh.
    boolean hasLostChange = isLater && !notice.includes(host.layout().history());
    if (hasLostChange && store.missed().isPresent()) {
      return;
    }
    attempt.ifPresent(Attempt::end);
    if (isLater
        && !store.isFrozen()
        && Objects.requireNonNull(node.lanes().get(host.self())).caughtUp()) {
      // A restart would make it its node's newest process, and stop the one that has replaced it.
      isExiting = true;
      store.noteMissed(notice);
      exitOnceSaved(host.loop().nowMicros() + Timing.SILENCE_MICROS);
    } else if (hasLostChange) {
      LOG.error("{}", LOST_CHANGE);
      store.noteMissed(notice);
    } else {
      store.adopt(merged, lane -> node.lanes().stored(lane).generation());
    }
  }

  /** The disk may have been given up because it takes no writes. */
  private void exitOnceSaved(long deadlineMicros) {
    if (store.isSaved() || host.loop().nowMicros() >= deadlineMicros) {
      host.halt(REPLACED, new ReplacedException(REPLACED));
    } else {
      host.loop().schedule(Timing.TICK_MICROS, () -> exitOnceSaved(deadlineMicros));
    }
  }
}
