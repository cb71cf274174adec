package io.tidemark.recovery.loss;

import io.tidemark.cluster.Cluster;
import io.tidemark.gossip.Gossip;
import io.tidemark.history.History;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.membership.ChangeLog;
import io.tidemark.survey.ClusterSurvey;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PeerStatus;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes an operator's word that disks are lost, and has a loss recorded if the word accepts one.
 */
public final class LossHandling {
  private static final String STORE_LOST_MORE =
      "A loss has been recorded, but the cold store has lost more than was known then. Put its objects back, or run this again to accept that loss too.";

  private final Host host;
  private final LongSupplier estimateMicros;
  private final ClockObjections clocks;
  private final ChangeLog changes;
  private final Gossip gossip;
  private final FencedLanes lanes;
  private final History history;
  private final LossAgreement agreement;
  private Set<Integer> lastNamed = Set.of();
  private long lastRun;

  /** {@code estimateMicros} is the time to which a survey's clocks are relative. */
  public LossHandling(
      Host host,
      LongSupplier estimateMicros,
      ChangeLog changes,
      Gossip gossip,
      FencedLanes lanes,
      History history,
      LossAgreement agreement) {
    this.host = host;
    clocks = new ClockObjections(host);
    this.estimateMicros = estimateMicros;
    this.changes = changes;
    this.gossip = gossip;
    this.lanes = lanes;
    this.history = history;
    this.agreement = agreement;
  }

  /** Says what giving up these disks would lose, and gives them up if the word allows that. */
  public DiskLoss considerGone(
      Set<Integer> named,
      DiskLoss.Declaration word,
      DiskLoss.Telling telling,
      List<PeerStatus> seen) {
    Map<Integer, Holdings> heard = holdingsOf(seen);
    Remains remains = agreement.remains(heard, named);
    boolean isNewWord = !telling.repeated() || !named.equals(lastNamed) || telling.run() != lastRun;
    NavigableSet<Integer> absent = new TreeSet<>(named);
    absent.removeIf(node -> heard.containsKey(node) || hasRunSinceWord(node, telling, isNewWord));
    List<Integer> silent =
        IntStream.of(host.layout().members())
            .filter(node -> !heard.containsKey(node) && !absent.contains(node))
            .boxed()
            .toList();
    List<LaneRemains> stranded = remains.lanes().stream().filter(LaneRemains::isStranded).toList();
    List<LostEntries> lostHistory = remains.lostHistory();
    boolean isUnfinished = heard.values().stream().anyMatch(Holdings::frozen);
    var loss =
        new DiskLoss(
            seen.stream()
                .filter(
                    one ->
                        !telling.repeated()
                            && named.contains(one.node())
                            && one.copies().hasItsData())
                .map(PeerStatus::node)
                .toList(),
            stranded.isEmpty()
                && lostHistory.isEmpty()
                && !isUnfinished
                && isLastWord(named, heard.keySet()),
            silent.stream().filter(node -> !named.contains(node)).toList(),
            stranded.stream()
                .filter(LaneRemains::mayHaveEvents)
                .map(lane -> new DiskLoss.Tail(lane.lane(), lane.cut(Long.MAX_VALUE).fromMicros()))
                .toList(),
            lostHistory,
            isUnfinished,
            remains.keepsIdentity(),
            blocker(
                    telling,
                    named,
                    silent,
                    stranded.isEmpty() ? 0 : host.layout().holdersPerLane() - heard.size())
                .or(() -> listConflict(heard.keySet()))
                .or(() -> clocks.among(seen, estimateMicros.getAsLong(), remains.passedMicros()))
                .or(agreement::coldProblem),
            agreement
                .refusalOf(telling.run())
                .or(
                    () ->
                        furtherLoss(telling.run(), lostHistory)
                            .filter(unused -> !isUnfinished && silent.isEmpty())),
            agreement.records());
    if (loss.allows(word)) {
      if (isNewWord) {
        lastNamed = Set.copyOf(named);
        lastRun = telling.run();
        lanes.beginWord();
      }
      // A node that is cut off must not stop gossiping with those that the command can see.
      Set<Integer> unseen = new TreeSet<>(named);
      unseen.removeAll(telling.back());
      changes.forgetListsOf(named);
      declareGone(unseen, absent);
      if (word == DiskLoss.Declaration.ACCEPT_LOSS
          && loss.blocker().isEmpty()
          && (loss.needsRecord() || !stranded.isEmpty())) {
        agreement.accept(
            new Word(
                telling.run(),
                named.stream().sorted().toList(),
                List.copyOf(absent),
                telling.identity()));
      }
    }
    return loss;
  }

  /**
   * A run makes one record, so it would wait in vain for what that has left out. But entries that
   * no node has may yet turn up in the cold store, unless they have been looked for there.
   */
  private Optional<String> furtherLoss(long run, List<LostEntries> lostHistory) {
    return agreement
        .records()
        .madeBy(run)
        .filter(record -> lostHistory.stream().anyMatch(this::isLostByColdStore))
        .map(record -> STORE_LOST_MORE);
  }

  /** Entries whose loss was accepted count again only for the windows that stood in for them. */
  private boolean isLostByColdStore(LostEntries lost) {
    if (lost.hasOnlyTimes() || agreement.records().lostEntries().contains(lost)) {
      return history.numbers(SeriesKind.ARCHIVE).stream()
          .anyMatch(partition -> !history.lostByColdStore(SeriesId.archive(partition)).isEmpty());
    }
    return !history
        .lostByColdStore(SeriesId.lane(lost.lane()))
        .within(lost.entries().after(), lost.entries().upTo())
        .isEmpty();
  }

  /**
   * Has the windows named that an earlier release's losses leave incomplete. All members freeze for
   * that, so it waits until they run, and lack nothing that an operator would have to give up.
   */
  public void finishUpgrade(ClusterSurvey survey) {
    if (agreement.records().awaitsUpgrade(host.layout().settings())) {
      host.loop()
          .every(
              host.layout().settings().paced(Timing.FAILOVER_MICROS),
              () -> {
                if (membersWithDisks().findFirst().equals(OptionalInt.of(host.self()))) {
                  survey.all(this::finishUpgradeIfAllRun);
                }
              });
    }
  }

  private IntStream membersWithDisks() {
    return IntStream.of(host.layout().members())
        .filter(node -> !gossip.failureDetector().isGone(node));
  }

  private void finishUpgradeIfAllRun(List<PeerStatus> seen) {
    Map<Integer, Holdings> heard = holdingsOf(seen);
    if (membersWithDisks().allMatch(heard::containsKey)
        && seen.stream().allMatch(one -> one.copies().hasItsData())) {
      IntStream absent = IntStream.of(host.layout().members()).filter(n -> !heard.containsKey(n));
      agreement.accept(Word.ofUpgrade(absent.boxed().toList()));
    }
  }

  private static Map<Integer, Holdings> holdingsOf(List<PeerStatus> seen) {
    Map<Integer, Holdings> heard = new TreeMap<>();
    seen.forEach(one -> heard.put(one.node(), one.copies().holdings()));
    return heard;
  }

  /** Only the absent ones among the named nodes are marked in the lanes. */
  public void declareGone(Set<Integer> named, Set<Integer> absent) {
    gossip.declareGone(named);
    changes.forgetListsOf(named);
    lanes.declareGone(absent);
  }

  /** Whether the last record named just those, and all its members are heard. */
  private boolean isLastWord(Set<Integer> named, Set<Integer> heard) {
    List<LossRecord> agreed = agreement.records().agreed();
    return Word.lastNamed(agreement.records(), named)
        && agreed.get(agreed.size() - 1).participants().keySet().stream()
            .filter(host.layout()::isMember)
            .allMatch(heard::contains);
  }

  /** Such a node's new disk may have new entries, so the word does not cover it. */
  private boolean hasRunSinceWord(int node, DiskLoss.Telling telling, boolean isNewWord) {
    return telling.back().contains(node)
        || (!isNewWord && lanes.hasHeardSinceWord(node))
        || agreement
            .records()
            .madeBy(telling.run())
            .filter(record -> record.participants().containsKey(node))
            .isPresent();
  }

  /** A record has one list of members. Nodes that froze without one would wait for good. */
  private Optional<String> listConflict(Set<Integer> heard) {
    Cluster cluster = host.layout().cluster();
    return heard.stream()
        .filter(changes::differsFrom)
        .findFirst()
        .map(
            peer ->
                "No loss can be recorded while the lists of members differ, as those of %s and %s do. Empty the disks of the nodes on the smaller side, and name them too."
                    .formatted(cluster.name(host.self()), cluster.name(peer)));
  }

  private Optional<String> blocker(
      DiskLoss.Telling telling, Set<Integer> named, List<Integer> silent, int lackingHolders) {
    Cluster cluster = host.layout().cluster();
    String names = silent.stream().map(cluster::name).collect(Collectors.joining(", "));
    if (silent.stream().anyMatch(named::contains)) {
      return Optional.of(
          "A loss is recorded only once these answer: %s. If a named node has run since the command began, and is lost again, run the command again."
              .formatted(names));
    } else if (!silent.isEmpty()) {
      return Optional.of(
          "A loss is recorded only once every other member has answered. Start %s, or name them as gone too."
              .formatted(names));
    } else if (lackingHolders > 0) {
      return Optional.of(
          "Every lane needs %d holders. Start %d more of the named nodes, with empty disks."
              .formatted(host.layout().holdersPerLane(), lackingHolders));
    }
    return agreement
        .records()
        .madeBy(telling.run())
        .map(
            record ->
                "This run of the command has recorded a loss already. Run it again to accept a further one.");
  }
}
