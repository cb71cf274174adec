package io.tidemark.history;

import io.tidemark.history.Message.Inventory;
import io.tidemark.history.SeriesPolicy.Want;
import io.tidemark.history.cold.ColdSync;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Permits;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link SeriesPolicy} of one series: it asks what others have, keeps the {@link
 * Copier} going, and has the catalog mend and delete files. It belongs to the node's loop.
 */
final class Series {
  private static final Logger LOG = LoggerFactory.getLogger(Series.class);

  /** How often a former node asks whether it may delete its files. */
  private static final long RELEASE_SURVEY_MICROS = 2 * Timing.REFRESH_MICROS;

  private interface Chore {
    void run() throws IOException;
  }

  private final Context context;
  private final Catalog catalog;
  private final SeriesRules rules;

  private final SeriesPolicy policy;
  private final Sources sources;
  private final Copier copier;
  private final Optional<ColdSync> cold;

  /** The coverage when the rules were last told of a change. */
  private Coverage told;

  private long foundRemovedBeforeMicros = Micros.BEGINNING;

  /** {@code NEVER} while a chore runs. */
  private long nextChoreAtMicros = Micros.BEGINNING;

  /** When the files that were set aside are tried again. */
  private long nextRecoveryAtMicros = Micros.BEGINNING;

  Series(Context context, Catalog catalog, SeriesRules rules) {
    this.context = context;
    this.catalog = catalog;
    this.rules = rules;

    policy = new SeriesPolicy(context, catalog, rules);
    sources = new Sources(context.host(), catalog.id());
    copier = new Copier(context, catalog, policy, sources, this::advance);
    cold =
        context
            .cold()
            .map(store -> new ColdSync(context, store, catalog, rules, policy, this::advance));
    told = Coverage.empty(catalog.id().kind());
  }

  SeriesPolicy policy() {
    return policy;
  }

  void tick() {
    policy.tick();
    advance();
    cold.ifPresent(sync -> sync.tick(unoffered()));
  }

  Optional<ColdSync> cold() {
    return cold;
  }

  /** What should be copied now, and no node offers: all have been asked, or some left it cold. */
  private Ranges unoffered() {
    Ranges rest = policy.wanted().without(sources.offered());
    return sources.hasSearchedEverywhere() ? rest : rest.within(sources.cold());
  }

  void onInventory(int from, Inventory inventory) {
    sources.heard(from, inventory);
    advance();
  }

  void onExcerpt(int from, Message.Excerpt excerpt) {
    copier.onExcerpt(from, excerpt);
  }

  /** As {@link History#lacking}. */
  Ranges lacking() {
    Ranges absent = absent();
    return absent.isEmpty() ? absent : absent.without(excused());
  }

  /** As {@link History#absent}. */
  Ranges absent() {
    Ranges absent =
        catalog.coverage().gaps().with(catalog.damaged()).within(catalog.coverage().range());
    return absent.isEmpty() || policy.duty() == SeriesPolicy.Duty.FORMER ? Ranges.NONE : absent;
  }

  /** What is copied if it turns up, but is not waited for. */
  private Ranges excused() {
    return rules.lost(catalog.id().number());
  }

  /** As {@link History#doubts}. */
  Optional<String> doubt() {
    if (policy.duty() == SeriesPolicy.Duty.FORMER) {
      return Optional.empty();
    }
    String folder = catalog.id().folder();
    if (catalog.removal().isReleaseDue()) {
      return Optional.of(
          "It had decided to delete %s before it needed that again, and waits for its disk."
              .formatted(folder));
    }
    if (cold.isEmpty()
        && !catalog.forgottenCold().with(lacking().within(sources.cold())).isEmpty()) {
      return Optional.of(
          "Some of %s has been left to the cold store, and the setting cold is not set."
              .formatted(folder));
    }
    Optional<String> ofStore = cold.flatMap(ColdSync::doubt);
    if (ofStore.isPresent()) {
      return ofStore;
    }
    Ranges unreadable = catalog.unreadable();
    if (!unreadable.isEmpty()) {
      return Optional.of(
          "Its disk can't read %s %s. If that lasts, it fetches those positions again."
              .formatted(
                  folder, new Range(unreadable.firstFrom(Micros.BEGINNING), unreadable.end())));
    }
    if (catalog.suspects().mayHaveForgottenAnyOf(catalog.coverage().local())) {
      return Optional.of(
          "It had found damage in %s, and could not note where, so it reads all of that again."
              .formatted(folder));
    }
    return catalog.repair().isListed()
        ? Optional.empty()
        : Optional.of(
            "It has yet to list the files of %s, to see that none is missing.".formatted(folder));
  }

  /** As {@link History#unavailable}. */
  Ranges unavailable() {
    return sources.hasSearchedEverywhere()
        ? unoffered().without(inColdStore()).without(excused())
        : Ranges.NONE;
  }

  /** As {@link History#isPartlyNowhere}. */
  boolean isPartlyNowhere() {
    return !unavailable().without(cold.map(ColdSync::mayHave).orElse(Ranges.NONE)).isEmpty();
  }

  private Ranges inColdStore() {
    return sources
        .cold()
        .with(cold.map(ColdSync::worthWaitingFor).orElse(Ranges.NONE))
        .without(cold.map(ColdSync::lost).orElse(Ranges.NONE));
  }

  /** As {@link ColdSync#mayHave}. A former node does not look. */
  private Ranges mayBeInColdStore() {
    return cold.filter(unused -> policy.duty() != SeriesPolicy.Duty.FORMER)
        .map(ColdSync::mayHave)
        .orElseGet(catalog::forgottenCold);
  }

  /** As {@link History#prospect}. */
  String prospect() {
    Ranges wanted = policy.wanted();
    if (context.isDiskFull()) {
      return "and its disk is too full to copy them";
    }
    boolean isPutOff =
        policy.wants().stream().allMatch(Want::isSpare)
            && wanted.without(sources.offered()).isEmpty()
            && copier.isIdle();
    if (isPutOff && catalog.damaged().isEmpty()) {
      if (policy.replacedNodes().findAny().isEmpty()) {
        return "and does not copy them, since the node that it stood in for is back";
      }
      return policy.awaitsOperator()
          ? "and stands in for a region that is away; 'members remove --gone' has them copied"
          : "and copies them if the node that it stands in for is away for copy_delay";
    }
    if (!wanted.without(sources.offered()).within(inColdStore()).isEmpty()) {
      return "and is looking for them in the cold store";
    }
    return wanted.without(sources.offered()).isEmpty()
        ? "and is copying them"
        : "and is looking for a node that has them";
  }

  private void advance() {
    Coverage coverage = catalog.coverage();
    if (!coverage.gaps().equals(told.gaps()) || !coverage.removed().equals(told.removed())) {
      told = coverage;
      rules.onChange(catalog.id().number());
    }
    if (catalog.id().kind() == SeriesKind.LANE) {
      startOfStore().ifPresent(this::noteRemoval);
    }
    if (!coverage.gaps().isEmpty()) {
      policy
          .removedEverywhere(sources, startOfStore(), mayBeInColdStore())
          .ifPresent(this::noteRemoval);
    }
    survey();
    copier.advance();
    if (context.nowMicros() >= nextChoreAtMicros) {
      List<Chore> chores = dueChores();
      if (!chores.isEmpty()) {
        start(chores);
      }
    }
  }

  private Optional<Boundary> startOfStore() {
    return cold.flatMap(ColdSync::start);
  }

  private void noteRemoval(Boundary first) {
    if (first.position() > catalog.id().kind().origin().position()
        && context.allows(Permits.Action.INFER_REMOVALS)) {
      foundRemovedBeforeMicros = Math.max(foundRemovedBeforeMicros, first.latestMicros() + 1);
      policy.markRemovedBefore(foundRemovedBeforeMicros);
    }
  }

  /** As {@link History#foundRemovedBeforeMicros}. */
  long foundRemovedBeforeMicros() {
    return foundRemovedBeforeMicros;
  }

  private void survey() {
    List<Want> wants = policy.wants();
    if (wants.isEmpty() && !policy.hasFilesToRelease()) {
      sources.reset();
    } else if (wants.isEmpty()) {
      if (sources.microsSinceSurvey() >= context.paced(RELEASE_SURVEY_MICROS)) {
        sources.survey(policy.likelySources());
      }
    } else if (sources.microsSinceSurvey() >= context.paced(Timing.RETRY_MICROS)) {
      if (!policy.wanted().without(sources.offered()).isEmpty()) {
        sources.search(policy.likelySources());
      } else if (wants.stream().anyMatch(Want::isRecent)) {
        // This shows when a source has become the last one.
        sources.survey(policy.likelySources());
      }
    }
  }

  /** Those that free room come before those that need some. Tidying follows each. */
  private List<Chore> dueChores() {
    List<Chore> chores = new ArrayList<>();
    long keptFromMicros = policy.keptFromMicros();
    if (catalog.removal().mayExpire(keptFromMicros)) {
      chores.add(() -> catalog.removal().expire(keptFromMicros));
    }
    policy.releasable(sources).flatMap(this::releaseOf).ifPresent(chores::add);
    policy.surplus(sources).map(this::releaseOfSurplus).ifPresent(chores::add);
    if (!catalog.coverage().gaps().isEmpty()) {
      policy
          .newStart(sources, startOfStore(), mayBeInColdStore())
          .ifPresent(first -> chores.add(() -> beginAt(first)));
    }
    if (!catalog.givenUp().isEmpty() && !context.isDiskFull()) {
      chores.add(this::setAside);
    }
    if (!catalog.damaged().isEmpty() && !context.isDiskFull()) {
      chores.add(this::mend);
      nextRecoveryAtMicros = Micros.BEGINNING;
    } else if (catalog.hasSetAsideFiles() && context.nowMicros() >= nextRecoveryAtMicros) {
      chores.add(catalog.repair()::recoverSetAside);
      nextRecoveryAtMicros = context.nowMicros() + Timing.EXPIRY_MICROS;
    }
    return chores.isEmpty() && catalog.needsTidying() ? List.of(() -> {}) : chores;
  }

  /** Where the proper nodes count on the cold store, files go only as they are read back. */
  private Optional<Chore> releaseOf(Ranges own) {
    Ranges claimed = own.within(policy.leftToStore(sources));
    Ranges proven = cold.map(sync -> sync.takeProof(claimed)).orElse(Ranges.NONE);
    if (!claimed.isEmpty() && proven.isEmpty()) {
      return Optional.empty();
    }
    long provenUntil = claimed.without(proven).firstFrom(Micros.BEGINNING);
    long claimsSeen = catalog.removal().claims();
    catalog.removal().setReleaseDue(true);
    return Optional.of(() -> release(own, provenUntil, claimsSeen));
  }

  private Chore releaseOfSurplus(Span surplus) {
    long claimsSeen = catalog.removal().claims();
    catalog.removal().setReleaseDue(true);
    return () -> catalog.removal().releaseBetweenGaps(surplus, claimsSeen);
  }

  /** Does the first that the disk allows, so that one which keeps failing holds up no other. */
  private void start(List<Chore> chores) {
    nextChoreAtMicros = Micros.NEVER;
    context
        .writer()
        .submit(
            () -> {
              int failed = 0;
              while (failed < chores.size() && !tryTo(chores.get(failed))) {
                failed++;
              }
              return tryTo(catalog::tidy) && failed == 0;
            },
            succeeded -> {
              catalog.removal().setReleaseDue(false);
              nextChoreAtMicros = context.nowMicros() + (succeeded ? 0 : Worker.RETRY_MICROS);
              advance();
            });
  }

  // These run in jobs.

  /** A chore that fails must hold up neither the tidying, which frees room, nor other series. */
  private static boolean tryTo(Chore chore) throws IOException {
    try {
      chore.run();
      return true;
    } catch (DiskUnavailableException e) {
      return false;
    }
  }

  private void release(Ranges safeElsewhere, long provenUntil, long claimsSeen) throws IOException {
    catalog.removal().release(safeElsewhere, provenUntil, claimsSeen);
    if (!catalog.hasFiles()) {
      LOG.info("This node has deleted its files of {}, which it no longer needs.", catalog.id());
    }
  }

  private void beginAt(Boundary first) throws IOException {
    Ranges older = catalog.coverage().local().within(Micros.BEGINNING, first.position());
    catalog.removal().setAsideBefore(first);
    if (!older.isEmpty()) {
      LOG.info(
          "This node has {} {}, from before what the cluster has removed. Those files are set aside until keep passes them, and 'audit --set-aside' reads them.",
          catalog.id(),
          older);
    }
  }

  private void setAside() throws IOException {
    Ranges givenUp = catalog.givenUp();
    catalog.repair().setAsideUnreadable();
    LOG.warn(
        "The disk keeps refusing to read {} at the positions {}. Those files are set aside until they have been replaced.",
        catalog.id().folder(),
        givenUp);
  }

  private void mend() throws IOException {
    Ranges damaged = catalog.damaged();
    if (catalog.repair().mend()) {
      LOG.warn(
          "A file of {} was damaged or missing at the positions {}. What it lost is fetched again.",
          catalog.id().folder(),
          damaged);
      context.host().counters().add(catalog.id().kind().repairs, 1);
    }
  }
}
