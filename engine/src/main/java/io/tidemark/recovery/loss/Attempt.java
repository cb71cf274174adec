package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.StoreProgress;
import io.tidemark.host.Host;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.Timing;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.SoundEntry;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.survey.Holdings;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's work for one ballot: freeze all, agree on the cold store and read it, gather the
 * salvage, have all save the record. It is one round of Paxos in which the only quorum is every
 * remaining member. A refusal ends it.
 */
final class Attempt {
  private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

  private static final String NO_TRACE =
      "The record waits, since the cold store has nothing of this cluster. Mend the mount or the setting cold, and restart the nodes. If the store is lost, or was never used, restart them without that setting until the restore is done.";

  private enum Step {
    FREEZING,
    READING_STORE,
    /** It is unclear whose history is to go on. Only another run of the command may try again. */
    REFUSED,
    GATHERING,
    SAVING,
    OVER
  }

  final Ballot ballot;

  private final NodeParts node;
  private final Host host;
  private final LossRecords records;
  private final Calls.Group calls;
  private final RetriedStoreReads coldReads;
  private final ClockObjections clocks;
  private final Consumer<RecordsNotice> inForce;
  private final NavigableMap<Integer, Report> reports = new TreeMap<>();
  private final Set<Integer> asked = new HashSet<>();
  private Step step = Step.FREEZING;

  /** Why that is, in words for an operator. */
  private Optional<String> refusal = Optional.empty();

  /** Whether the store has records of this identity that these nodes go on without. */
  private boolean leavesStoredRecords;

  /** Why it makes no plan from the cold store and the reports yet, in words for an operator. */
  private Optional<String> doubt = Optional.empty();

  /** With all changes that were reported. A record that is adopted may have lost some of them. */
  private Layout reported;

  Attempt(
      NodeParts node,
      LossRecords records,
      Calls calls,
      Ballot ballot,
      Consumer<RecordsNotice> inForce) {
    this.node = node;
    this.records = records;
    this.ballot = ballot;
    this.inForce = inForce;
    host = node.host();
    reported = host.layout();
    this.calls = calls.group(this::end);
    coldReads = new RetriedStoreReads(host);
    clocks = new ClockObjections(host);
  }

  /** The absent nodes are asked too. One that has just come back takes part, and loses nothing. */
  void start() {
    for (int member : host.layout().members()) {
      if (asked.add(member)) {
        calls.ask(
            member,
            Calls.Kind.FREEZE,
            ballot::writeTo,
            Report::read,
            report -> take(member, report));
      }
    }
  }

  boolean isOver() {
    return step == Step.OVER;
  }

  void end() {
    step = Step.OVER;
    calls.close();
    coldReads.close();
    doubt = Optional.empty();
  }

  Optional<String> refusal() {
    return refusal.filter(why -> step == Step.REFUSED);
  }

  Optional<String> coldProblem() {
    return coldReads.problem().or(() -> doubt);
  }

  /** The nodes without whose answers it can't go on. */
  IntStream awaited() {
    return step == Step.FREEZING
        ? ballot
            .word()
            .participants(host.layout())
            .filter(recordsLayout()::isMember)
            .filter(member -> !reports.containsKey(member))
        : calls.awaited().filter(reports::containsKey);
  }

  /** Whether it relies on a node that another word does without. */
  boolean needsAnyOf(List<Integer> absent) {
    return absent.stream()
        .anyMatch(one -> reports.containsKey(one) || !ballot.word().absent().contains(one));
  }

  private void take(int member, Report report) {
    if (step != Step.FREEZING) {
      return;
    }
    List<Proposal> changes = report.changes().accepted();
    if (!host.layout().fits(changes) || !reported.fits(changes)) {
      LOG.error(
          "No loss can be recorded while {} has another list of members.",
          host.layout().cluster().name(member));
      end();
      return;
    }
    reports.put(member, report);
    reported = reported.upTo(changes);
    start();
    planOnceAllAreFrozen();
  }

  /** A record that any node has saved may be in force on one that is lost now. */
  private Optional<LossRecord> savedRecord() {
    return reports.values().stream()
        .flatMap(report -> report.vote().stream())
        .max(Comparator.comparing(Ballot.Vote::ballot, Ballot.ORDER))
        .map(Ballot.Vote::record);
  }

  /** The layout that the record will have, going by the reports so far. */
  private Layout recordsLayout() {
    List<Proposal> changes =
        savedRecord().map(saved -> saved.changes().accepted()).orElse(reported.history());
    return host.layout().fits(changes) ? host.layout().upTo(changes) : host.layout();
  }

  private void planOnceAllAreFrozen() {
    if (step != Step.FREEZING || awaited().findAny().isPresent()) {
      return;
    }
    // The changes may bring members that have not been asked.
    node.changes().learn(recordsLayout().history(), Micros.BEGINNING);
    reports.keySet().removeIf(member -> !host.layout().isMember(member));
    start();
    if (awaited().findAny().isPresent()) {
      return;
    }
    Optional<LossRecord> saved = savedRecord();
    long passedMicros = node.clock().passedMicros();
    if (saved.isPresent()) {
      save(saved.get());
    } else if (passedMicros == Micros.BEGINNING
        || 2 * reports.size() <= host.layout().holdersPerLane()) {
      host.loop().schedule(Timing.RETRY_MICROS, this::planOnceAllAreFrozen);
    } else {
      step = Step.READING_STORE;
      recallLostRecords(() -> compareStores(() -> chooseIdentity(() -> readStore(passedMicros))));
    }
  }

  /** The store may have the records that a current folder has had, and no participant has now. */
  private void recallLostRecords(Runnable otherwise) {
    Optional<ColdStore> store = node.history().coldStore();
    Optional<Report> forgetful = reports.values().stream().filter(this::hasLostRecords).findFirst();
    if (store.isEmpty() || forgetful.isEmpty()) {
      otherwise.run();
      return;
    }
    coldReads.read(
        () -> store.get().of(forgetful.get().identity()).description(node.description()),
        described -> {
          LossRecords all = described.map(one -> records.merge(one.records())).orElse(records);
          if (all.equals(records)) {
            otherwise.run();
          } else {
            end();
            inForce.accept(new RecordsNotice(all, host.layout().history()));
          }
        });
  }

  /** Whether it has a current copy in a generation that none of the records begins. */
  private boolean hasLostRecords(Report report) {
    return report.holdings().lanes().stream()
        .filter(StoredLane::isCurrent)
        .anyMatch(
            copy ->
                copy.generation()
                    > records.lastEnding(copy.lane()).map(LaneEnding::generation).orElse(0));
  }

  /**
   * Goes on once all see the same store, or none has one. Uploads may end meanwhile, so all look
   * twice, and no second look may show less than a first.
   */
  private void compareStores(Runnable agreed) {
    listStores(
        first ->
            listStores(
                second -> {
                  doubt = doubtAbout(first, second);
                  if (doubt.isEmpty()) {
                    agreed.run();
                  } else {
                    host.loop().schedule(Timing.REFRESH_MICROS, () -> compareAgain(agreed));
                  }
                }));
  }

  private void listStores(Consumer<Map<Integer, ObservedStore>> done) {
    askAll(Calls.Kind.LIST_STORE, out -> {}, ObservedStore::read, done);
  }

  private void compareAgain(Runnable agreed) {
    if (!isOver()) {
      compareStores(agreed);
    }
  }

  private Optional<String> doubtAbout(
      Map<Integer, ObservedStore> first, Map<Integer, ObservedStore> second) {
    Cluster cluster = host.layout().cluster();
    int one = reports.firstKey();
    ObservedStore before = Objects.requireNonNull(first.get(one));
    ObservedStore after = Objects.requireNonNull(second.get(one));
    for (var theirs : first.entrySet()) {
      int other = theirs.getKey();
      ObservedStore observed = Objects.requireNonNull(second.get(other));
      if (!observed.follows(before) || !after.follows(theirs.getValue())) {
        return Optional.of(
            ObservedStore.describeConflict(
                cluster.name(one), after, cluster.name(other), observed));
      }
    }
    // A running cluster leaves objects within seconds, and restored nodes leave none.
    return after
        .marks()
        .filter(StoreProgress.NONE::equals)
        .filter(none -> isRestore())
        .map(none -> NO_TRACE);
  }

  private Remains remains() {
    Map<Integer, Holdings> holdings = new TreeMap<>();
    reports.forEach((member, report) -> holdings.put(member, report.holdings()));
    return new Remains(
        host.layout(), records, holdings, ColdReport.NONE, Set.copyOf(ballot.word().named()));
  }

  private boolean isRestore() {
    return remains().isRestore();
  }

  /** Whether the cluster that these nodes were may go on without them. */
  private boolean needsNewIdentity() {
    return ballot.word().givesUpEntries() && (leavesStoredRecords || !remains().keepsIdentity());
  }

  private Optional<Fork> forkFor(LossPlan plan, ColdReport cold) {
    if (!needsNewIdentity()) {
      return Optional.empty();
    }
    List<Long> laneEnds =
        IntStream.range(0, host.layout().cluster().size()).mapToObj(cold::otherChainFrom).toList();
    return Optional.of(
        new Fork(
            node.identity().getAsInt(),
            SavedIdentity.draw(host.random()),
            plan.fenceMicros(),
            isRestore(),
            laneEnds));
  }

  private void readStore(long passedMicros) {
    int version = host.layout().version();
    if (node.history().coldStore().isPresent()) {
      var builder = new ColdReportBuilder(node, coldReads, records);
      builder.start(
          reports.values(), described -> planWith(builder, described, version, passedMicros));
    } else {
      plan(ColdReport.NONE, passedMicros);
    }
  }

  /**
   * The store knows more than the nodes if all their disks are backups, or empty. They then install
   * its records first, and a later ballot goes on from there. Current folders take no record here,
   * since it would cut off what only they have.
   *
   * @param version that of the layout with which the survey began
   */
  private void planWith(
      ColdReportBuilder builder,
      Optional<RecordsNotice> described,
      int version,
      long passedMicros) {
    leavesStoredRecords =
        described
            .filter(notice -> !records.agreed().containsAll(notice.records().agreed()))
            .isPresent();
    Optional<RecordsNotice> current =
        described.filter(
            notice ->
                (isRestore() || !leavesStoredRecords)
                    && notice.records().fits(records)
                    && notice.records().agreed().size() >= records.agreed().size()
                    && host.layout().fits(notice.changes()));
    if (current.isPresent() && !records.merge(current.get().records()).equals(records)) {
      end();
      inForce.accept(builder.withLaterChanges(current.get(), host.layout().history()));
      return;
    }
    current.ifPresent(notice -> node.changes().learn(notice.changes(), Micros.BEGINNING));
    if (host.layout().version() == version) {
      ColdReport cold = builder.report(current.map(RecordsNotice::changes));
      plan(cold, passedMicros);
    } else {
      step = Step.FREEZING;
      start();
      planOnceAllAreFrozen();
    }
  }

  /** What such a lane lacks may lie under an heir's identity. */
  private boolean endsALaneThatHasGoneBack() {
    return ballot.word().givesUpEntries()
        && remains().lanes().stream().anyMatch(LaneRemains::isRolledBack);
  }

  private void chooseIdentity(Runnable isOwn) {
    Optional<ColdStore> store = node.history().coldStore();
    boolean forks = needsNewIdentity();
    if (store.isEmpty() || !(forks || endsALaneThatHasGoneBack())) {
      isOwn.run();
      return;
    }
    int own = node.identity().getAsInt();
    var choice = new IdentityChoice(store.get(), own, records, node.description());
    var heirs = new StoredHeirs(store.get(), records, node.description());
    boolean isRestore = isRestore();
    coldReads.read(
        () ->
            forks || heirs.lastToLeave(own).isPresent()
                ? choice.choose(ballot.word().identity(), isRestore)
                : new IdentityChoice.Own(),
        outcome -> {
          if (outcome instanceof IdentityChoice.Descendant descendant) {
            end();
            inForce.accept(descendant.described());
          } else if (outcome instanceof IdentityChoice.Refused refused) {
            step = Step.REFUSED;
            refusal = Optional.of(refused.why());
          } else {
            isOwn.run();
          }
        });
  }

  /** The reports may show that a lane has gone back, but only its entries show how far. */
  private void plan(ColdReport cold, long passedMicros) {
    Layout layout = host.layout();
    Function<Map<Integer, List<SoundEntry>>, LossPlan> planner =
        sound -> new LossPlan(layout, records, ballot, reports, cold, passedMicros, sound);
    LossPlan draft = planner.apply(Map.of());
    doubt = ballot.word().givesUpEntries() ? slowClock(passedMicros, draft) : Optional.empty();
    if (doubt.isPresent()) {
      host.loop().schedule(Timing.REFRESH_MICROS, () -> planAgain(cold, passedMicros));
      return;
    }
    new RollbackCuts(
            calls,
            reports,
            sound -> {
              LossPlan plan = planner.apply(sound);
              gather(plan, forkFor(plan, cold));
            })
        .start(draft.rolledBack());
  }

  /** A parent that still runs may have uploaded since the clock was read, so it is read again. */
  private Optional<String> slowClock(long passedMicros, LossPlan plan) {
    long nowMicros = Math.max(passedMicros, node.clock().passedMicros());
    return clocks.behindFrontier(
        host.layout().cluster().name(host.self()),
        nowMicros + 2 * host.layout().settings().maxUncertaintyMicros(),
        plan.provenMicros());
  }

  private void planAgain(ColdReport cold, long passedMicros) {
    if (!isOver()) {
      plan(cold, Math.max(passedMicros, node.clock().passedMicros()));
    }
  }

  /** Each node must first know every lane and member that the plan names. */
  private void gather(LossPlan plan, Optional<Fork> fork) {
    step = Step.GATHERING;
    List<Proposal> changes = host.layout().history();
    askAll(
        Calls.Kind.LEARN,
        out -> out.list(changes, (to, one) -> one.writeTo(to)),
        () -> gatherEndings(plan, fork));
  }

  private void gatherEndings(LossPlan plan, Optional<Fork> fork) {
    List<LaneEnding> gathered = new ArrayList<>();
    Runnable saveIfComplete =
        () -> {
          if (gathered.size() == plan.endings().size()) {
            save(plan.record(gathered, fork));
          }
        };
    for (LossPlan.Ending ending : plan.endings()) {
      int source = ending.holders().get(0);
      calls.ask(
          source,
          Calls.Kind.GATHER,
          out ->
              ending
                  .salvage()
                  .writeTo(token(out, source))
                  .list(reports.keySet(), (to, member) -> token(to.varint(member), member)),
          SkipPoint::read,
          last -> {
            gathered.add(ending.at(last));
            saveIfComplete.run();
          });
    }
    saveIfComplete.run();
  }

  private void save(LossRecord record) {
    step = Step.SAVING;
    // Not this node's own changes: it may have come back since the record was made.
    var notice = new RecordsNotice(records.with(record), record.changes().accepted());
    askAll(
        Calls.Kind.SAVE,
        out -> record.writeTo(out, new ChangeLists()),
        () -> {
          end();
          inForce.accept(notice);
        });
  }

  private void askAll(Calls.Kind kind, Consumer<WireWriter> body, Runnable done) {
    askAll(kind, body, nothing -> true, answers -> done.run());
  }

  private <T> void askAll(
      Calls.Kind kind,
      Consumer<WireWriter> body,
      Function<WireReader, T> decoder,
      Consumer<Map<Integer, T>> done) {
    Map<Integer, T> answers = new TreeMap<>();
    for (int member : reports.keySet()) {
      calls.ask(
          member,
          kind,
          out -> body.accept(token(out, member)),
          decoder,
          answer -> {
            answers.put(member, answer);
            if (answers.keySet().equals(reports.keySet())) {
              done.accept(answers);
            }
          });
    }
  }

  private WireWriter token(WireWriter out, int member) {
    return out.int64(Objects.requireNonNull(reports.get(member)).token());
  }
}
