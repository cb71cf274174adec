package io.tidemark.lane.store;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches what one copy of a lane lacks, with one request at a time, in this order:
 *
 * <ol>
 *   <li>Damaged entries of the journal. Their headers are known, so what comes is checked against
 *       those and written back in place.
 *   <li>Gaps, from the newest to the oldest, into {@link HistoryFile}s. An entry is taken if the
 *       sender knows that it is committed, or if its term shows that. Their {@link CopyUrgency}
 *       sets the speed.
 * </ol>
 *
 * On a former holder it deletes those files, once every proper holder has the whole lane, or at
 * once if the lane has no holders.
 */
final class LaneBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(LaneBackfill.class);
  private static final long SURVEY_PERIOD_MICROS = 500 * Micros.MILLI;
  private static final long RELEASE_SURVEY_PERIOD_MICROS = 2 * Micros.SECOND;
  private static final long ANSWER_LIMIT_MICROS = Micros.SECOND;
  private static final long UNCOMMITTED_DAMAGE_LIMIT_MICROS = 5 * Micros.SECOND;
  private static final int MAX_DAMAGED = 1 << 15;

  /** Recent entries go into small files, since none of a file can be read before all has come. */
  private static final int RECENT_FILE_ENTRIES = 1 << 10;

  /** A file fills from its oldest entry, so too low a guess would put the newest off. */
  private static final int FIRST_GUESS_BYTES_PER_ENTRY = 64 << 10;

  private static final long BURST_MICROS = 250 * Micros.MILLI;

  /** A reader that was turned away asks again about once a second. */
  private static final long AWAITED_FOR_MICROS = 3 * ANSWER_LIMIT_MICROS;

  private record Request(int node, EntryRange range, CopyUrgency urgency, long deadlineMicros) {}

  /** A reader needs the entries after that one, and last asked for them at that time. */
  private record Awaited(long after, long atMicros) {}

  private enum Permit {
    NONE,
    AWAITED,
    GRANTED
  }

  private final HistoryTransfer.Shared shared;
  private final Host host;
  private final int lane;
  private final JournalLog log;
  private final LaneCopy copy;
  private final HistorySources sources;
  private final TreeMap<Long, RecordHeader> damaged = new TreeMap<>();
  private Request request;
  private HistoryFileBuilder builder;
  private Awaited awaited = new Awaited(0, Micros.BEGINNING);
  private Permit permit = Permit.NONE;
  private boolean writing;
  private boolean unavailable;
  private long bytesPerEntry = FIRST_GUESS_BYTES_PER_ENTRY;
  private long paidUpAtMicros = Micros.BEGINNING;
  private long surveyedAtMicros = Micros.BEGINNING;
  private long refreshedAtMicros = Micros.BEGINNING;
  private long standInSinceMicros = Micros.NEVER;
  private long uncommittedDamageSinceMicros = Micros.NEVER;

  LaneBackfill(HistoryTransfer.Shared shared, int lane, JournalLog log) {
    this.shared = shared;
    this.lane = lane;
    this.log = log;
    host = shared.host();
    copy = log.copy();
    sources = new HistorySources(host, lane);
  }

  void wantAgain(RecordHeader entry) {
    if (damaged.isEmpty()) {
      LOG.warn(
          "Entry {} of lane {} is damaged in {}.",
          entry.number(),
          lane,
          JournalFolder.segment(entry.segment()));
    }
    // What does not fit is found again by the next scrub.
    if (damaged.size() < MAX_DAMAGED) {
      damaged.put(entry.number(), entry);
    }
  }

  LaneInventory inventory() {
    return new LaneInventory(
        host.layout().version(),
        log.removed(),
        copy.index.furthestRemoval(),
        log.committed(),
        copy.entries().removeAll(damagedRanges()));
  }

  List<MissingEntries> missingEntries() {
    return copy
        .gaps()
        .addAll(damagedRanges())
        .remove(log.committed(), Long.MAX_VALUE)
        .newestFirst()
        .stream()
        .map(copy::withTimes)
        .toList();
  }

  /** What is missing, as the end of a sentence about this copy; empty if nothing is. */
  Optional<String> missing() {
    CopyReason reason = reason();
    List<EntryRange> lacking =
        copy.gaps().addAll(damagedRanges()).removeAll(EntryRanges.of(log.lost())).newestFirst();
    if (reason == CopyReason.PROPER_HOLDER && (!log.isHeldHere() || log.committed() == 0)) {
      return Optional.of("has not joined the lane's holders yet");
    }
    if (reason == CopyReason.FORMER_HOLDER || lacking.isEmpty()) {
      return Optional.empty();
    }
    String which =
        lacking.size() == 1
            ? lacking.get(0).toString()
            : "%d entries, up to entry %d"
                .formatted(
                    lacking.stream().mapToLong(EntryRange::size).sum(), lacking.get(0).upTo());
    return Optional.of("lacks " + which + ", " + describeProgress(lacking.get(0)));
  }

  void noteAwaited(long after) {
    if (after <= awaited.after() || !isAwaited()) {
      awaited = new Awaited(after, host.loop().nowMicros());
    }
  }

  private boolean isAwaited() {
    return host.loop().nowMicros() - awaited.atMicros() < paced(AWAITED_FOR_MICROS);
  }

  /** The span of the gaps that keep a reader waiting, and whose ends no node has offered. */
  Optional<UnavailableEntries> unavailableEntries() {
    if (!isAwaited() || !sources.hasSearchedEverywhere() || reason() == CopyReason.FORMER_HOLDER) {
      return Optional.empty();
    }
    List<EntryRange> gaps =
        copy.gaps().removeAll(EntryRanges.of(log.lost())).newestFirst().stream()
            .filter(gap -> gap.upTo() > awaited.after() && mayBeReplayed(gap))
            .filter(gap -> sources.newestWithin(new EntryRange(gap.upTo() - 1, gap.upTo())) == null)
            .toList();
    if (gaps.isEmpty()) {
      return Optional.empty();
    }
    EntryRange span = new EntryRange(gaps.get(gaps.size() - 1).after(), gaps.get(0).upTo());
    return Optional.of(
        new UnavailableEntries(lane, copy.withTimes(span), shared.policy().absentHolders(lane)));
  }

  private String describeProgress(EntryRange newest) {
    if (shared.diskFull().getAsBoolean()) {
      return "and its disk is too full to copy them";
    }
    if (damaged.isEmpty() && !isDue(newest)) {
      return shared.policy().awaitsOperator(lane, log.holders())
          ? "and stands in for a region that is away; 'members remove --gone' has them copied"
          : "and copies them if the node that it stands in for is away for copy_delay";
    }
    return unavailable ? "and is looking for a node that has them" : "and is copying them";
  }

  void tick() {
    long now = host.loop().nowMicros();
    standInSinceMicros =
        reason() == CopyReason.STAND_IN ? Math.min(standInSinceMicros, now) : Micros.NEVER;
    damaged.values().removeIf(entry -> !copy.index.holds(entry));
    if (request != null && now > request.deadlineMicros()) {
      sources.forget(request.node());
      request = null;
    }
    watchUncommittedDamage(now);
    advance();
    if (builder != null
        && !builder.throttled
        && now - refreshedAtMicros >= paced(SURVEY_PERIOD_MICROS)) {
      refreshedAtMicros = now;
      sources.refresh(holdersOfBothKinds());
    }
    if (mayHaveFilesToFree() && shared.policy().isAbandoned(lane)) {
      LOG.info("Lane {} has no holders and no events. This node deletes what it copied.", lane);
      deleteCopiedFiles();
    } else if (mayHaveFilesToFree()
        && now - surveyedAtMicros >= paced(RELEASE_SURVEY_PERIOD_MICROS)) {
      survey(false);
    }
  }

  void onInventory(HistorySources.Source source) {
    sources.heard(source);
    if (mayHaveFilesToFree() && properHoldersAreWhole()) {
      LOG.info("The holders of lane {} have all of it. This node deletes what it copied.", lane);
      deleteCopiedFiles();
    }
    advance();
  }

  /** A late or repeated answer is used too, as far as it fits. */
  void onEntries(int from, long after, long committed, List<StoredEntry> entries) {
    Request answered =
        request != null && request.node() == from && request.range().after() == after
            ? request
            : null;
    boolean useful = repair(after, entries) | extendDraft(after, committed, entries);
    long bytes = entries.stream().mapToLong(StoredEntry::length).sum();
    if (answered != null && answered.urgency() == CopyUrgency.OLD) {
      shared.throttle().charge(bytes);
    } else if (answered != null) {
      long bytesPerSecond =
          (long) answered.urgency().speed * host.tuning().get(SizeLimit.LANE_COPY_BYTES_PER_SECOND);
      paidUpAtMicros =
          Math.max(paidUpAtMicros, host.loop().nowMicros())
              + bytes * Micros.SECOND / bytesPerSecond;
    }
    if (answered != null && !useful) {
      sources.lacks(from, answered.range());
    }
    if (answered != null || useful) {
      request = null;
      advance();
    }
  }

  private void advance() {
    if (request != null || writing || paidUpAtMicros > host.loop().nowMicros() + BURST_MICROS) {
      return;
    }
    unavailable = false;
    boolean busy = askForDamaged() || continueDraft() || beginDraft();
    if (unavailable && host.loop().nowMicros() - surveyedAtMicros >= paced(SURVEY_PERIOD_MICROS)) {
      survey(true);
    } else if (!unavailable && !busy && !mayHaveFilesToFree()) {
      sources.reset();
    }
  }

  private boolean askForDamaged() {
    for (EntryRange range : damagedRanges().newestFirst()) {
      HistorySources.Offer offer = sources.newestWithin(range);
      unavailable |= offer == null || offer.range().upTo() < range.upTo();
      if (offer != null) {
        ask(offer.source(), offer.range(), CopyUrgency.RECENT);
        return true;
      }
    }
    return false;
  }

  private boolean continueDraft() {
    if (builder == null) {
      return false;
    }
    List<EntryRange> gaps = copy.gaps().newestFirst();
    boolean outranked =
        builder.throttled
            && !gaps.isEmpty()
            && isRecent(gaps.get(0))
            && gaps.get(0).after() >= builder.range.upTo();
    HistorySources.Offer offer = sources.newestWithin(builder.rest());
    if (offer != null
        && offer.range().after() == builder.rest().after()
        && builder.bytes() < draftBytes()
        && (!outranked || builder.entries.isEmpty())) {
      ask(offer.source(), offer.range(), urgency(offer));
      return true;
    }
    HistoryFileBuilder done = builder;
    builder = null;
    if (!done.entries.isEmpty()) {
      write(done);
    }
    return writing;
  }

  private boolean beginDraft() {
    if (shared.diskFull().getAsBoolean()) {
      return false;
    }
    for (EntryRange gap : copy.gaps().newestFirst()) {
      if (!isDue(gap)) {
        return false;
      }
      HistorySources.Offer offer = sources.newestWithin(gap);
      unavailable |= offer == null || offer.range().upTo() < gap.upTo();
      if (offer != null) {
        boolean recent = isRecent(gap);
        long most = recent ? RECENT_FILE_ENTRIES : HistoryFile.MAX_ENTRIES;
        long count = Math.max(1, Math.min(most, draftBytes() * 3 / 4 / bytesPerEntry));
        long upTo = offer.range().upTo();
        builder =
            new HistoryFileBuilder(
                new EntryRange(Math.max(offer.range().after(), upTo - count), upTo), !recent);
        ask(offer.source(), builder.range, urgency(offer));
        return true;
      }
      if (acceptRemoval(gap)) {
        return false;
      }
    }
    return false;
  }

  /** Each draft takes at least one round trip, so small files must not make for small drafts. */
  private long draftBytes() {
    return Math.max(shared.fileBytes(), host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES));
  }

  /**
   * For a gap that no known node has anything of. If some node says that {@code keep} once removed
   * it, that is believed when it would be removed here too, or when every member has answered that
   * it lacks it. The holders are not enough, since a former holder may have the only copy. A
   * removal takes all earlier entries too, so the others' word is taken only for the start of this
   * copy.
   */
  private boolean acceptRemoval(EntryRange gap) {
    EntryBoundary removed =
        sources.firstRemovalAfter(gap.after(), copy.index.furthestRemoval()).orElse(null);
    if (removed != null
        && (shared.policy().hasExpired(removed)
            || gap.after() == log.removed()
                && sources.haveAnswered(shared.policy().membersWithDisks()))) {
      EntryBoundary own = copy.boundaryFrom(gap.upTo());
      log.removeUpTo(own.number() < removed.number() ? own : removed);
      return true;
    }
    return false;
  }

  /** For entries of the present draft. */
  private CopyUrgency urgency(HistorySources.Offer offer) {
    if (builder.throttled) {
      return CopyUrgency.OLD;
    }
    long answersSince = host.loop().nowMicros() - paced(SURVEY_PERIOD_MICROS + ANSWER_LIMIT_MICROS);
    return sources.isOnlyOfferSince(offer, answersSince)
        ? CopyUrgency.LAST_COPY
        : CopyUrgency.RECENT;
  }

  private void ask(HistorySources.Source source, EntryRange range, CopyUrgency urgency) {
    if (urgency == CopyUrgency.OLD && permit != Permit.GRANTED) {
      if (permit == Permit.NONE) {
        permit = Permit.AWAITED;
        shared.throttle().whenAllowed(this::permitted);
      }
      return;
    }
    // A large reply may take as long as it would at the lane's usual rate.
    long extraBytes = (urgency.speed - 1L) * host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES);
    long limit =
        paced(ANSWER_LIMIT_MICROS)
            + 2 * sources.roundTripMicros(source)
            + extraBytes * Micros.SECOND / host.tuning().get(SizeLimit.LANE_COPY_BYTES_PER_SECOND);
    request = new Request(source.node(), range, urgency, host.loop().nowMicros() + limit);
    HistoryMessageHeader envelope =
        new HistoryMessageHeader(HistoryMessageHeader.Kind.FETCH, lane, host.self(), source.node());
    host.network()
        .send(
            source.hop(),
            envelope
                .message(20)
                .varint(range.after())
                .varint(range.upTo())
                .varint(urgency.ordinal()));
  }

  private void permitted() {
    permit = Permit.GRANTED;
    advance();
    permit = Permit.NONE;
  }

  private boolean extendDraft(long after, long committed, List<StoredEntry> entries) {
    if (builder == null || builder.rest().after() != after) {
      return false;
    }
    for (int i = 0; i < entries.size() && builder.rest().size() > 0; i++) {
      long number = after + 1 + i;
      boolean isCommitted =
          number <= committed || copy.index.hasTerm(number, entries.get(i).term());
      if (!isCommitted || !copy.index.skipped().contains(number) || copy.has(number)) {
        break;
      }
      if (!builder.add(entries.get(i), copy.boundaryFrom(number))) {
        LOG.warn("Another node's entry {} of lane {} does not fit this copy.", number, lane);
        break;
      }
    }
    return builder.rest().after() > after;
  }

  private void write(HistoryFileBuilder done) {
    bytesPerEntry = done.bytes() / done.entries.size();
    writing = true;
    List<HistoryFileBuilder> files = done.split(shared.fileBytes());
    List<Boolean> outcomes = new ArrayList<>();
    for (HistoryFileBuilder file : files) {
      Consumer<Boolean> onWritten =
          written -> {
            host.counters().add(Counter.HISTORY_BYTES_COPIED, written ? file.bytes() : 0);
            outcomes.add(written);
            writing = outcomes.size() < files.size();
            if (!writing && !outcomes.contains(false)) {
              advance();
            }
          };
      shared.files().write(lane, file.range.after(), file.entries, onWritten);
    }
  }

  private boolean repair(long after, List<StoredEntry> entries) {
    Map<RecordHeader, byte[]> bodies = new LinkedHashMap<>();
    for (int i = 0; i < entries.size() && !writing; i++) {
      RecordHeader header = damaged.get(after + 1 + i);
      byte[] body = entries.get(i).entry().bytes();
      if (header != null
          && header.term() == entries.get(i).term()
          && header.describes(body)
          && copy.index.holds(header)) {
        bodies.put(header, body);
      }
    }
    if (bodies.isEmpty()) {
      return false;
    }
    writing = true;
    log.rewrite(
        bodies,
        written -> {
          writing = false;
          if (written) {
            bodies.keySet().forEach(header -> damaged.remove(header.number(), header));
            host.counters().add(Counter.ENTRIES_REPAIRED, bodies.size());
            advance();
          }
        });
    return true;
  }

  /** Such an entry may exist nowhere else, and it blocks the lane. Only a start can drop it. */
  private void watchUncommittedDamage(long nowMicros) {
    if (damaged.isEmpty()
        || damaged.lastKey() <= log.committed()
        || !log.isHeldHere()
        || log.holders().length == 1) {
      uncommittedDamageSinceMicros = Micros.NEVER;
      return;
    }
    uncommittedDamageSinceMicros = Math.min(uncommittedDamageSinceMicros, nowMicros);
    if (unavailable
        && nowMicros - uncommittedDamageSinceMicros > paced(UNCOMMITTED_DAMAGE_LIMIT_MICROS)) {
      String reason =
          "Entry %d of lane %d is damaged, is not yet committed, and no replica gave it. Start this node again, and it goes on without it."
              .formatted(damaged.lastKey(), lane);
      host.halt(reason, new BeyondRepairException(reason));
    }
  }

  private void deleteCopiedFiles() {
    List.copyOf(copy.files()).forEach(shared.files()::delete);
  }

  private boolean mayHaveFilesToFree() {
    return !copy.files().isEmpty() && reason() == CopyReason.FORMER_HOLDER;
  }

  /**
   * Their layout must be this node's. Else two nodes might each take the other for a proper holder,
   * and both delete.
   */
  private boolean properHoldersAreWhole() {
    int[] proper = shared.policy().properHolders(lane);
    long last = copy.lastInFiles();
    return proper.length > 0
        && IntStream.of(proper)
            .allMatch(
                node ->
                    sources
                        .latest(node)
                        .filter(has -> has.layoutVersion() == host.layout().version())
                        .filter(has -> has.isWholeUpTo(last))
                        .isPresent());
  }

  private void survey(boolean beyondHolders) {
    surveyedAtMicros = host.loop().nowMicros();
    sources.survey(holdersOfBothKinds(), beyondHolders);
  }

  private boolean isDue(EntryRange gap) {
    return switch (reason()) {
      case PROPER_HOLDER -> true;
      case STAND_IN ->
          mayBeReplayed(gap)
              || shared
                  .policy()
                  .standInCopiesAll(
                      lane, log.holders(), host.loop().nowMicros() - standInSinceMicros);
      case FORMER_HOLDER -> false;
    };
  }

  /** While it is not known where owners start, only their requests tell what they need. */
  private boolean mayBeReplayed(EntryRange gap) {
    return isRecent(gap)
        || !shared.policy().knowsWhereOwnersStart() && isAwaited() && gap.upTo() > awaited.after();
  }

  private boolean isRecent(EntryRange gap) {
    EntryBoundary newest = EntryBoundary.of(copy.index.floor(log.committed()));
    return shared.policy().isRecent(copy.boundaryFrom(gap.upTo()), newest);
  }

  private CopyReason reason() {
    return shared.policy().reason(lane, log.holders());
  }

  private int[] holdersOfBothKinds() {
    return IntStream.concat(
            IntStream.of(log.holders()), IntStream.of(shared.policy().properHolders(lane)))
        .distinct()
        .toArray();
  }

  private EntryRanges damagedRanges() {
    EntryRanges ranges = new EntryRanges();
    damaged.keySet().forEach(number -> ranges.add(number - 1, number));
    return ranges;
  }

  private long paced(long micros) {
    return host.layout().settings().paced(micros);
  }
}
