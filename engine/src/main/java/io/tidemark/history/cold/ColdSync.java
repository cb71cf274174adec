package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Computed;
import io.tidemark.history.Context;
import io.tidemark.history.Coverage;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.Message.Inquiry;
import io.tidemark.history.Message.Statement;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.SeriesPolicy;
import io.tidemark.history.SeriesRules;
import io.tidemark.history.Span;
import io.tidemark.history.Testimony;
import io.tidemark.history.Witnesses;
import io.tidemark.history.cold.ColdSeries.Head;
import io.tidemark.history.cold.ReviewJob.Outcome;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.Permits;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one series in step with the cold store. It belongs to the node's loop, and works in rounds:
 *
 * <pre>
 * review --> ask the series' other nodes --> upload a piece --> write the manifest
 * </pre>
 *
 * Every node of the series reviews ({@link ReviewJob}). It goes on only if the manifest is still
 * the one that it saw last, so that no other node is at work. The first of the nodes has its round
 * when the oldest history that is not stored has waited for a period, and each other a turn later.
 * All that only saves work: any number may upload at once.
 */
public final class ColdSync {
  private static final Logger LOG = LoggerFactory.getLogger(ColdSync.class);

  private sealed interface State {}

  private record Idle() implements State {}

  private record Working() implements State {}

  private record Asking(
      long id, Round round, Set<Integer> silent, Map<Integer, Statement> heard, long untilMicros)
      implements State {}

  /** {@code own} covers what this round may store of all that is {@code due}. */
  private record Round(Head base, Ranges due, Testimony own) {}

  private final Context context;
  private final ColdContext cold;
  private final Host host;
  private final Catalog catalog;
  private final ColdSeries series;
  private final SeriesRules rules;
  private final SeriesPolicy policy;
  private final Witnesses witnesses;
  private final ReviewJob reviewJob;
  private final Runnable onChange;
  private State state = new Idle();

  /** As of the last review or upload. Empty before the first, and if it did not fit this disk. */
  private Optional<Manifest> manifest = Optional.empty();

  private Optional<String> problem = Optional.empty();

  /** That of the last review that succeeded, and when it ended. */
  private Optional<Outcome> reviewed = Optional.empty();

  private long reviewedAtMicros;

  /** What the store has lost, and this disk is to upload again. */
  private Ranges mendable = Ranges.NONE;

  /** On a former node: what it may delete once it has read that back, and what it just has. */
  private Ranges toProve = Ranges.NONE;

  private Ranges proven = Ranges.NONE;
  private boolean hasMoreToReview;

  /** Rounds follow each other at once while there is a backlog, and must not each wait for one. */
  private long scrubAtMicros = Micros.BEGINNING;

  /**
   * What is left of the listing that {@link #confirm} has begun, and the time that it was given.
   */
  private Ranges unlisted = Ranges.NONE;

  private long listingForMicros = Micros.BEGINNING;

  /** The time of the listing before that, which has ended. */
  private long listedForMicros = Micros.BEGINNING;

  /** What is left of a {@link #search}. */
  private Ranges unsearched = Ranges.NONE;

  /** What was lost at the last {@link #takeNewLoss}. */
  private Ranges toldLost = Ranges.NONE;

  private long sequenceAtLastRound = -1;
  private long roundAtMicros;
  private long restUntilMicros = Micros.BEGINNING;
  private long restMicros;
  private boolean isHurried;
  private boolean isFlushed;

  /** A period, or less if a piece fills up sooner. */
  private long waitMicros;

  /** The first position that is not stored, and since when that has been waiting. */
  private long firstUnstored = Micros.NEVER;

  private long unstoredSinceMicros;

  /** What has had no witness since the uploads last came to the end of the series. */
  private Ranges passedOver = Ranges.NONE;

  /** The review that was begun last, and the gaps that it could see. */
  private Optional<ManifestComparison> lastReview = Optional.empty();

  private Ranges reviewedGaps = Ranges.NONE;

  public ColdSync(
      Context context,
      ColdContext cold,
      Catalog catalog,
      SeriesRules rules,
      SeriesPolicy policy,
      Runnable onChange) {
    this.context = context;
    this.cold = cold;
    this.catalog = catalog;
    this.rules = rules;
    this.policy = policy;
    this.onChange = onChange;
    host = context.host();
    series = catalog.coldSeries().orElseThrow();
    witnesses = new Witnesses(context, catalog, rules, () -> isHurried = true);
    reviewJob = new ReviewJob(context, catalog, cold.users());
    noteFit(false);
    unstoredSinceMicros = context.nowMicros();
    roundAtMicros = context.nowMicros() + host.random().nextLong(cold.turnMicros());
    waitMicros = cold.periodMicros();
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  /** What the manifest has, whether or not its objects are still there. */
  private Ranges stored() {
    return manifest.map(Manifest::ranges).orElse(Ranges.NONE);
  }

  /** The cluster has removed all before this, as the manifest says. */
  public Optional<Boundary> start() {
    return manifest.map(Manifest::removed);
  }

  /** What nobody should wait for the store to give, whatever a manifest or another node says. */
  public Ranges lost() {
    return series.damage().lost();
  }

  /** What must not be given up on another node's word. It is all while the store is unknown. */
  public Ranges mayHave() {
    boolean isFresh = context.nowMicros() - reviewedAtMicros <= 3 * cold.periodMicros();
    return manifest.isPresent() && isFresh ? stored() : Ranges.of(Range.ALL);
  }

  /** As {@link History#doubts}. */
  public Optional<String> doubt() {
    if (catalog.coverage().cold().isEmpty()
        || (cold.store().isEntered() && !series.damage().lacksManifest())) {
      return Optional.empty();
    }
    return Optional.of(
        "It has left some of %s to the cold store, %s."
            .formatted(
                catalog.id().folder(),
                cold.store().isEntered()
                    ? "which does not have that"
                    : "and does not use that yet"));
  }

  /** Another node is about to upload that, so it may know that the store has lost it. */
  public void onInquiry(Range range) {
    series.damage().suspect(catalog.coverage().cold().within(range).without(lost()));
  }

  /**
   * For a former node: the part of those positions that has just been read back from the store.
   * Each proof is given once. The rest is read next.
   */
  public Ranges takeProof(Ranges wanted) {
    hasMoreToReview |= !wanted.without(toProve).isEmpty();
    toProve = wanted;
    boolean isFresh =
        context.nowMicros() - reviewedAtMicros <= context.paced(Timing.GIVE_UP_MICROS);
    Ranges proof = isFresh ? proven.within(wanted) : Ranges.NONE;
    proven = Ranges.NONE;
    return proof;
  }

  private boolean isWritable() {
    return context.allows(Permits.Action.WRITE_COLD_STORE);
  }

  private boolean isFormer() {
    return policy.duty() == SeriesPolicy.Duty.FORMER;
  }

  /**
   * What the store has, or may have. An incomplete window that is computed again has fewer events
   * than a stored one, so that waits for the manifest.
   */
  public Ranges worthWaitingFor() {
    return manifest.isPresent()
        ? stored()
        : rules
            .needsNoWitness(catalog.id().number())
            .within(Micros.BEGINNING, series.epoch().lastCut());
  }

  Optional<String> problem() {
    return problem;
  }

  /** Has the next round begin now. */
  public void hurry() {
    isHurried = true;
    rules.onWanted(catalog.id().number());
  }

  /**
   * Looks for the objects of all that this disk has, unless that is under way. Meanwhile the status
   * goes no further than the time of the last such listing, so repeated calls still move it on.
   */
  public void confirm(long presentMicros) {
    if (unlisted.isEmpty()) {
      unlisted = catalog.coverage().local();
      listedForMicros = listingForMicros;
      listingForMicros = presentMicros;
    }
  }

  /** Looks for the objects of all that was left to the store, unless that is under way. */
  public void search() {
    if (unsearched.isEmpty()) {
      unsearched = catalog.coverage().cold();
    }
  }

  /** Whether the store has been found to have lost more since the last call. */
  public boolean takeNewLoss() {
    Ranges before = toldLost;
    toldLost = lost();
    Ranges news = toldLost.without(before);
    return !news.isEmpty() && !news.without(accepted()).isEmpty();
  }

  /** As {@link History#lostByColdStore}. */
  public Ranges lostForGood() {
    return catalog.id().kind() == SeriesKind.LANE
        ? lost().without(accepted())
        : lost().within(rules.lost(catalog.id().number()));
  }

  private Ranges accepted() {
    return catalog.id().kind() == SeriesKind.LANE ? rules.lost(catalog.id().number()) : Ranges.NONE;
  }

  public ColdStatus status() {
    if (isFormer()) {
      return toProve.isEmpty()
          ? ColdStatus.NOTHING_TO_STORE
          : new ColdStatus(Micros.NEVER, 0, problems());
    }
    Ranges unstored = unstored();
    Ranges unsafe =
        unstored.with(catalog.coverage().local().within(series.damage().lostOrSuspect()));
    Boundary edge =
        unsafe.isEmpty() ? catalog.coverage().end() : edgeAt(unsafe.firstFrom(Micros.BEGINNING));
    boolean hasNothingToDo = unsafe.isEmpty() && policy.duty() == SeriesPolicy.Duty.STAND_IN;
    return new ColdStatus(
        Math.min(
            hasNothingToDo ? Micros.NEVER : edge.frontierMicros(),
            unlisted.isEmpty() ? Micros.NEVER : listedForMicros),
        unstored.isEmpty() ? 0 : context.nowMicros() - unstoredSinceMicros,
        problems());
  }

  private List<String> problems() {
    Optional<String> loss =
        lost().without(accepted()).list().stream()
            .findFirst()
            .map(
                range ->
                    "The cold store has lost objects of %s %s. Nodes keep what they have of that, compute what they can, and upload both. If this lasts, put the objects back. If they are gone for good, run 'tidemark recover'."
                        .formatted(catalog.id(), range));
    return Stream.of(loss, problem.or(() -> reviewed.flatMap(Outcome::whyFilesStay)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** {@code unoffered} is what this node lacks, and has found on no other. */
  public void tick(Ranges unoffered) {
    long now = context.nowMicros();
    series.ancestry().markRemovedBefore(policy.removedBeforeMicros());
    if (state instanceof Asking asking && now >= asking.untilMicros) {
      upload(asking.round, asking.heard);
    }
    if (!(state instanceof Idle) || now < restUntilMicros || !cold.store().isEntered()) {
      return;
    }
    toProve = isFormer() ? toProve.within(catalog.inFiles()) : Ranges.NONE;
    if (isFormer()) {
      unstoredSinceMicros = now;
      witnesses.keepOnly(Ranges.NONE);
      noteFit(true);
      if (toProve.isEmpty()) {
        return;
      }
    }
    boolean isDue = now >= roundAtMicros && now >= roundAtMicros + rank() * cold.turnMicros();
    if (isDue && !isFlushed) {
      // What is only in memory gets until the next tick to reach the files.
      isFlushed = true;
      rules.onWanted(catalog.id().number());
    } else if (isDue
        || isHurried
        || hasMoreToReview
        || !unlisted.isEmpty()
        || !unsearched.isEmpty()
        || !series.damage().suspects().isEmpty()
        || hasNewGaps(unoffered)) {
      review(unoffered, isDue);
    }
  }

  /** How many of the series' nodes have their turn before this one. */
  private long rank() {
    return nodesAtWork().takeWhile(node -> node != host.self()).count();
  }

  private IntStream nodesAtWork() {
    int number = catalog.id().number();
    return IntStream.concat(
            IntStream.of(rules.properNodes(number)), IntStream.of(rules.currentNodes(number)))
        .distinct()
        .filter(node -> node == host.self() || !context.conditions().isAway().test(node));
  }

  private boolean hasNewGaps(Ranges unoffered) {
    Ranges gaps = catalog.coverage().gaps();
    return !gaps.isEmpty()
        && lastReview
            .map(
                last ->
                    !gaps.without(reviewedGaps).isEmpty()
                        || !unoffered.without(last.unoffered()).isEmpty()
                        || (last.localFromMicros() <= 0 && policy.localFromMicros() > 0))
            .orElse(true);
  }

  private void review(Ranges unoffered, boolean isDue) {
    ManifestComparison review =
        new ManifestComparison(
            catalog,
            series,
            policy.localFromMicros(),
            policy.keptFromMicros(),
            rules.emptyBeforeMicros(catalog.id().number()),
            policy.wanted(),
            unoffered);
    boolean goesFirst = isHurried && (rank() == 0 || witnesses.hasRecomputed());
    lastReview = Optional.of(review);
    reviewedGaps = catalog.coverage().gaps();
    isHurried = false;
    isFlushed &= !isDue;
    // An archive has no hashes. Only the lanes show that the store is that of a copy of the
    // cluster.
    boolean mayEvict = catalog.id().kind() == SeriesKind.LANE || cold.uncheckedLanes().isEmpty();
    hasMoreToReview = false;
    boolean scrubs = isDue && context.nowMicros() >= scrubAtMicros;
    scrubAtMicros = scrubs ? context.nowMicros() + cold.periodMicros() / 2 : scrubAtMicros;
    var order =
        new ReviewJob.Order(
            review,
            manifest.filter(known -> known.sequence() > 0).isEmpty(),
            scrubs,
            unlisted.with(unsearched),
            isWritable()
                ? List.of(rules.properNodes(catalog.id().number()), context.laneHolders().get())
                : List.of(),
            mayEvict,
            Optional.of(toProve).filter(unused -> isFormer()),
            context.nowMicros());
    run(
        cold.reviews(),
        () -> reviewJob.run(order),
        outcome -> {
          Head head = outcome.head();
          note(outcome);
          Ranges listed = order.toList().without(outcome.unlisted());
          unlisted = unlisted.without(listed);
          unsearched = unsearched.without(listed);
          noteFit(true);
          take(head.usable());
          onChange.run();
          boolean isFirst = sequenceAtLastRound < 0;
          boolean isUnattended = head.stored().sequence() == sequenceAtLastRound;
          if (isDue) {
            sequenceAtLastRound = head.stored().sequence();
          }
          boolean isWanted =
              (isDue && !mendable.isEmpty())
                  || (!isFormer() && (goesFirst || (isDue && isUnattended)));
          if (isWanted && isWritable()) {
            prepare(head);
          } else if (isDue) {
            // The series of a cluster that has just started must not all have their rounds at once.
            endRound(isFirst && rank() == 0 ? host.random().nextLong(waitMicros) : waitMicros);
          } else {
            state = new Idle();
            restUntilMicros = context.nowMicros() + Timing.RETRY_MICROS;
          }
        },
        failure -> {
          manifest = failure instanceof DiskUnavailableException ? manifest : Optional.empty();
          lastReview = Optional.empty();
          noteFit(false);
        });
  }

  private void note(Outcome outcome) {
    if (reviewed.flatMap(Outcome::whyFilesStay).isEmpty()) {
      outcome.whyFilesStay().ifPresent(why -> LOG.warn("{}: {}", catalog.id(), why));
    }
    if (!outcome.mendable().without(mendable).isEmpty()) {
      LOG.warn(
          "The cold store has lost objects of {} {}, so that is uploaded again.",
          catalog.id(),
          outcome.mendable());
    }
    reviewed = Optional.of(outcome);
    reviewedAtMicros = context.nowMicros();
    mendable = outcome.mendable();
    proven = outcome.proven();
    hasMoreToReview |= outcome.hasMore();
  }

  private void noteFit(boolean fitsStore) {
    if (fitsStore) {
      cold.uncheckedLanes().remove(catalog.id());
    } else if (catalog.id().kind() == SeriesKind.LANE) {
      cold.uncheckedLanes().add(catalog.id());
    }
  }

  private void prepare(Head base) {
    Ranges due = unstored().without(passedOver);
    Optional<Range> first = due.list().stream().findFirst();
    if (first.isEmpty() || !catalog.id().kind().positionsAreTimes()) {
      ask(new Round(base, due, new Testimony(due, List.of())), Optional.empty());
      return;
    }
    long maxBytes = host.tuning().get(SizeLimit.COLD_PIECE_BYTES);
    run(
        cold.uploads(),
        () -> Testimony.of(catalog, rules, first.get(), maxBytes),
        own -> {
          Range read = new Range(first.get().from(), own.covered().end());
          Range tried = read.isEmpty() ? first.get() : read;
          passedOver = passedOver.with(Ranges.of(tried).without(own.covered()));
          ask(new Round(base, due, own), Optional.of(tried));
        },
        failure -> {});
  }

  /** Asks what the others have computed in that range. */
  private void ask(Round round, Optional<Range> range) {
    Set<Integer> others = new TreeSet<>();
    if (range.isPresent()) {
      nodesAtWork().filter(node -> node != host.self()).forEach(others::add);
    }
    if (others.isEmpty()) {
      upload(round, Map.of());
      return;
    }
    long id = host.random().nextLong();
    long patienceMicros = context.paced(Math.min(cold.turnMicros(), Timing.GIVE_UP_MICROS));
    state = new Asking(id, round, others, new TreeMap<>(), context.nowMicros() + patienceMicros);
    byte[] message = new Inquiry(id, range).toBytes(catalog.id());
    others.forEach(node -> host.network().send(node, message, 0));
  }

  public void onStatement(int from, Statement statement) {
    if (state instanceof Asking asking
        && asking.id == statement.id()
        && asking.silent.remove(from)) {
      asking.heard.put(from, statement);
      if (asking.silent.isEmpty()) {
        upload(asking.round, asking.heard);
      }
    }
  }

  private void upload(Round round, Map<Integer, Statement> heard) {
    boolean isArchive = catalog.id().kind().positionsAreTimes();
    // Files go whole, so this node may still have an expired window that all others have removed.
    witnesses.giveUpBefore(policy.removedBeforeMicros());
    Ranges agreed =
        isArchive
            ? witnesses.agreed(round.own, heard.values().stream().map(Statement::has).toList())
            : round.due;
    // Without any answer, the rest of the series would fare no better.
    passedOver =
        passedOver.with(
            (agreed.isEmpty() && heard.isEmpty() ? round.due : round.own.covered())
                .without(agreed));
    Optional<Range> range = agreed.list().stream().findFirst();
    Set<Computed> witnessed = new HashSet<>(round.own.records());
    Predicate<HistoryRecord> isAgreed =
        record -> !isArchive || witnessed.contains(rules.computed(catalog.id().number(), record));
    Boundary removed = agreedStart(round.base);
    long keptFromMicros = policy.keptFromMicros();
    ColdUpload upload =
        new ColdUpload(
            series, cold.cluster().get(), host.tuning(), round.base, host.random().nextLong());
    Ranges lacking = lacking(removed);
    List<Range> lostPages = reviewed.map(Outcome::lostPages).orElse(List.of());
    Consumer<Exception> abandon = failure -> cold.uploads().submit(upload::abandon, deleted -> {});
    run(
        cold.uploads(),
        () -> {
          Optional<String> unswept =
              upload.sweep(lacking).or(() -> upload.sweepAncestors(keptFromMicros));
          if (range.isPresent()) {
            upload.copy(catalog, range.get(), isAgreed);
          }
          return unswept;
        },
        unswept ->
            run(
                cold.uploads(),
                () -> upload.commit(removed, keptFromMicros, lostPages),
                newest -> {
                  afterUpload(round, upload, newest);
                  unswept.ifPresent(this::report);
                },
                abandon),
        abandon);
  }

  /** A reader that is no node learns only from this that it can do without an ancestor. */
  private Boundary agreedStart(Head base) {
    Boundary read = base.usable().removed();
    return read.position() > base.own().removed().position()
            && read.isBefore(policy.removedBeforeMicros())
        ? policy.agreedStart().orLater(read)
        : policy.agreedStart();
  }

  /** As {@link ColdUpload#sweep}. A former node does not know how far the series has come. */
  private Ranges lacking(Boundary removed) {
    Coverage coverage = catalog.coverage();
    return Ranges.of(removed.position(), isFormer() ? Micros.NEVER : coverage.end().position())
        .without(coverage.local().without(catalog.damaged().with(catalog.unreadable())))
        .without(accepted());
  }

  private void afterUpload(Round round, ColdUpload upload, Head newest) {
    boolean isOwn = upload.hasWritten(newest.stored());
    LOG.debug(
        "The cold store has {} {}, in manifest {} by {}.",
        catalog.id(),
        newest.usable().ranges(),
        newest.stored().sequence(),
        isOwn ? "this node" : "an earlier upload");
    sequenceAtLastRound = isOwn ? newest.stored().sequence() : round.base.stored().sequence();
    Ranges replaced =
        isOwn ? new Ranges(upload.span().map(Span::range).stream().toList()) : Ranges.NONE;
    series.damage().settle(new ReadBackCheck.Finding(replaced, Ranges.NONE));
    mendable = mendable.without(replaced);
    take(newest.usable());
    upload.span().ifPresent(span -> adjustWait(span, upload.pieceBytes()));
    Ranges rest = round.due.without(passedOver).within(unstored());
    boolean isUndisturbed = newest.stored().sequence() == sequenceAtLastRound;
    if ((isUndisturbed && !rest.isEmpty())
        || (isOwn && newest.stored().hasExpiredPieces(policy.keptFromMicros()))) {
      endRound(0);
      roundAtMicros = context.nowMicros() - rank() * cold.turnMicros();
      return;
    }
    endRound(rank() == 0 ? waitMicros : cold.periodMicros());
    if (!passedOver.isEmpty()) {
      long againMicros = context.nowMicros() + Math.min(waitMicros, cold.periodMicros() / 3);
      roundAtMicros = Math.max(roundAtMicros, againMicros);
      passedOver = Ranges.NONE;
    }
  }

  /** Aims at half of the largest piece, so that a busy series is not uploaded in bursts. */
  private void adjustWait(Span piece, long bytes) {
    double share = host.tuning().get(SizeLimit.COLD_PIECE_BYTES) / 2.0 / Math.max(1, bytes);
    double micros = share * (piece.end().latestMicros() - piece.start().latestMicros());
    waitMicros = (long) Math.max(Micros.SECOND, Math.min(cold.periodMicros(), micros));
  }

  private void endRound(long afterMicros) {
    state = new Idle();
    roundAtMicros = Math.max(context.nowMicros(), unstoredSinceMicros + afterMicros);
    restMicros = 0;
    if (problem.isPresent()) {
      LOG.info("The cold store works again for {}.", catalog.id());
      problem = Optional.empty();
    }
  }

  private void take(Manifest newest) {
    manifest = Optional.of(newest);
    Ranges unstored = unstored();
    witnesses.keepOnly(unstored);
    long first = unstored.firstFrom(Micros.BEGINNING);
    if (unstored.isEmpty()) {
      unstoredSinceMicros = context.nowMicros();
    } else if (first != firstUnstored) {
      // No clock is needed: the series' own end stands for the present.
      long fromMicros = edgeAt(first).latestMicros();
      long ageMicros = fromMicros <= 0 ? 0 : catalog.coverage().end().latestMicros() - fromMicros;
      unstoredSinceMicros = context.nowMicros() - Math.max(0, ageMicros);
    }
    firstUnstored = first;
  }

  /** What this disk has, and the store should have, but is not known to. */
  private Ranges unstored() {
    long removed = manifest.map(known -> known.removed().position()).orElse(Micros.BEGINNING);
    Ranges local = catalog.coverage().local().within(removed, Micros.NEVER);
    return isFormer() ? local.within(mendable) : local.without(stored().without(mendable));
  }

  /** The boundary at a position if that is known without a read, or else the series' start. */
  private Boundary edgeAt(long position) {
    return manifest.stream()
        .flatMap(
            known ->
                Stream.concat(Stream.of(known.removed()), known.spans().stream().map(Span::end)))
        .filter(edge -> edge.position() == position)
        .findFirst()
        .or(() -> catalog.coverage().edgeAt(position))
        .orElse(catalog.coverage().removed());
  }

  /** A job that fails ends the round. The next one begins after a rest that grows. */
  private <T> void run(
      Worker worker, Worker.Job<T> job, Consumer<T> done, Consumer<Exception> failed) {
    state = new Working();
    worker.<Runnable>submit(
        () -> {
          try {
            T result = job.run();
            return () -> done.accept(result);
          } catch (DiskUnavailableException | MalformedException | MissingHistoryException e) {
            return () -> {
              failed.accept(e);
              report(String.valueOf(e.getMessage()));
              state = new Idle();
              restMicros =
                  Math.min(cold.periodMicros() / 3, Math.max(Timing.RETRY_MICROS, 2 * restMicros));
              restUntilMicros = context.nowMicros() + restMicros;
            };
          }
        },
        Runnable::run);
  }

  private void report(String reason) {
    if (problem.isEmpty()) {
      LOG.warn(
          "{} stays on this disk, and the cold store is tried again. {}", catalog.id(), reason);
    }
    problem = Optional.of(reason);
  }
}
