package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.ArchiveFolder;
import io.tidemark.owner.archive.Excerpt;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.archive.Reach;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the gaps in one shard's archive. It stays with a source for as long as that has something,
 * and otherwise asks the next. A request that is not answered soon is repeated by another way, in
 * case a link is broken, and the way that answers first is kept. Used on the node's loop.
 */
final class Backfill {
  private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
  private static final long ANSWER_MICROS = 5 * Micros.SECOND;
  private static final long DETOUR_AFTER_MICROS = 2 * Micros.SECOND;
  private static final long BETWEEN_ROUNDS_MICROS = 500 * Micros.MILLI;

  /** Former owners get this long to announce themselves, before windows are computed again. */
  private static final long RECOMPUTE_AFTER_MICROS = 2 * Micros.SECOND;

  /**
   * What a reader has asked for and all after it go first, until nobody has asked for this long.
   */
  private static final long DEMAND_MICROS = 30 * Micros.SECOND;

  private static final long SURVEY_PERIOD_MICROS = 2 * Micros.SECOND;

  private static final int MOST_RANGES = 64;

  private enum State {
    IDLE,
    THROTTLED,
    ASKING,
    WRITING
  }

  final ShardHandle shard;

  private final Host host;
  private final Settings settings;
  private final Reach reach;
  private final ArchiveRepair repair;
  private State state = State.IDLE;
  private long dueAt = Micros.BEGINNING;
  private long request;
  private Gaps requested = Gaps.NONE;
  private boolean scratchWasComplete;
  private int source = -1;

  /** The node to which requests for the source are sent: the source itself, or a detour. */
  private int hop = -1;

  private long detourAt = Micros.NEVER;
  private int unansweredRequests;
  private Excerpt.Resume resume = Excerpt.Resume.NONE;

  /** The sources that have had nothing since the last progress or pause. */
  private final Set<Integer> fruitless = new HashSet<>();

  private long fruitlessSince = Micros.NEVER;
  private boolean nobodyHasIt;

  /** The end of what the last recomputation could not fill. Later gaps have their turn first. */
  private long recomputedBefore = Micros.BEGINNING;

  /** Null while none is open. */
  private RemovalSurvey survey;

  private long surveyDueAt = Micros.BEGINNING;
  private int surveyRounds;

  private long demanded;
  private long demandedAt = Micros.BEGINNING;
  private long demandUnmetSince = Micros.NEVER;

  Backfill(Host host, ArchiveRepair repair, ShardHandle shard) {
    this.host = host;
    this.settings = host.layout().settings();
    this.reach = new Reach(settings);
    this.repair = repair;
    this.shard = shard;
  }

  /** A reader has been turned away from this window. One reader is served at a time. */
  void demand(long window) {
    if (!isWaitedFor() || window == demanded) {
      demanded = window;
      demandedAt = host.loop().now();
    }
  }

  void tick() {
    long now = host.loop().now();
    demandUnmetSince = isWaitedFor() && isUrgent() ? Math.min(demandUnmetSince, now) : Micros.NEVER;
    if (state == State.ASKING && now >= dueAt) {
      unansweredRequests++;
      hop = source;
      gotNothing();
    } else if (state == State.ASKING && now >= detourAt) {
      askByAnotherWay();
    } else if (state == State.IDLE && now >= dueAt) {
      next();
    }
  }

  /** Whether what comes next is what a reader has asked for. */
  boolean isUrgent() {
    return !demandedGaps().isEmpty() && repair.fillsOnDemand(shard.partition());
  }

  long demandedWindow() {
    return demanded;
  }

  long demandUnmetMicros() {
    return host.loop().now() - demandUnmetSince;
  }

  /** The windows that should be computed again, since no other node has them. */
  Optional<Gaps.Range> toRecompute() {
    if (!nobodyHasIt) {
      return Optional.empty();
    }
    List<Gaps.Range> kept =
        repair.computable(wanted()).ranges().stream()
            .filter(range -> range.until() > shard.report().oldest())
            .toList();
    return kept.stream()
        .filter(range -> range.until() > recomputedBefore)
        .findFirst()
        .or(() -> kept.stream().findFirst());
  }

  private boolean isWaitedFor() {
    return demandedGaps().firstFrom(Micros.BEGINNING) <= demanded + reach.margin();
  }

  private Gaps fillable() {
    Shard.Report report = shard.report();
    return report.gaps().within(report.oldest() - reach.margin(), report.fillableBefore());
  }

  private Gaps demandedGaps() {
    return host.loop().now() - demandedAt > DEMAND_MICROS
        ? Gaps.NONE
        : fillable().within(demanded - reach.margin(), Micros.NEVER);
  }

  private Gaps wanted() {
    Gaps gaps =
        shard.report().gaps().isEmpty()
            ? Gaps.NONE
            : isUrgent()
                ? demandedGaps()
                : repair.fillsAll(shard.partition()) ? fillable() : Gaps.NONE;
    return new Gaps(gaps.ranges().subList(0, Math.min(MOST_RANGES, gaps.ranges().size())));
  }

  private void next() {
    if (wanted().isEmpty()) {
      state = State.IDLE;
      survey = null;
      madeProgress();
      repair.finishRecomputing(shard.partition());
    } else {
      state = State.THROTTLED;
      repair.throttle().whenAllowed(this::ask);
    }
  }

  private void ask() {
    int partition = shard.partition();
    if (!repair.isCurrent(this)) {
      return;
    }
    long now = host.loop().now();
    List<Integer> sources = new ArrayList<>(repair.sources(partition));
    sources.removeAll(fruitless);
    fruitlessSince = Math.min(fruitlessSince, now);
    if (sources.isEmpty()) {
      fruitless.clear();
      nobodyHasIt = now - fruitlessSince >= settings.paced(RECOMPUTE_AFTER_MICROS);
      if (nobodyHasIt && now >= surveyDueAt) {
        surveyDueAt = now + settings.paced(SURVEY_PERIOD_MICROS);
        surveyMembers();
      }
      state = State.IDLE;
      dueAt = now + settings.paced(BETWEEN_ROUNDS_MICROS);
      return;
    }
    if (!sources.contains(source)) {
      source = sources.get(0);
      hop = source;
    }
    request = host.random().nextLong();
    state = State.ASKING;
    dueAt = now + settings.paced(ANSWER_MICROS);
    detourAt = source == host.self() ? Micros.NEVER : now + settings.paced(DETOUR_AFTER_MICROS);
    if (source != host.self()) {
      requested = wanted();
      sendRequest(hop);
      return;
    }
    giveUpExpiredWindows();
    requested = repair.recomputation().narrowTo(partition, fillable());
    scratchWasComplete = requested.isEmpty() || repair.recomputation().hasStoredAll(partition);
    long id = request;
    repair.read(
        ArchiveFolder.recomputed(partition),
        requested,
        resume,
        excerpt -> take(host.self(), id, excerpt));
  }

  /**
   * Windows that neither an archive nor the lanes can give count as removed, as far as they are
   * older than this node's own {@code keep}. {@code Retention} would come to them too, but perhaps
   * days later, since each node counts running time by itself and only roughly.
   */
  private void giveUpExpiredWindows() {
    long expiredBefore =
        Math.min(repair.recomputation().lacksEventsBefore(shard.partition()), repair.keptFrom());
    if (fillable().firstFrom(shard.report().oldest()) < expiredBefore) {
      shard.tell(one -> one.removeBefore(expiredBefore));
    }
  }

  /** Asks the members that have not answered yet, and from the second time also by a detour. */
  private void surveyMembers() {
    long oldest = shard.report().oldest();
    long gapFrom = fillable().firstFrom(oldest);
    if (gapFrom == Micros.NEVER) {
      return;
    }
    if (survey == null || survey.question.gapFrom() != gapFrom) {
      survey =
          new RemovalSurvey(new RemovalSurvey.Question(host.random().nextLong(), oldest, gapFrom));
      surveyRounds = 0;
    }
    for (int member : survey.silentAmong(repair.membersWithDisks())) {
      Writer out = ArchiveMessage.SURVEY.about(shard.partition());
      new ArchiveMessage.Route(host.self(), member).writeTo(out);
      byte[] message = survey.question.writeTo(out).toBytes();
      host.network().send(member, message, 0);
      List<Integer> ways =
          surveyRounds == 0 ? List.of() : repair.detours(shard.partition(), member);
      if (!ways.isEmpty()) {
        host.network().send(ways.get(surveyRounds % ways.size()), message, 0);
      }
    }
    surveyRounds++;
  }

  /** Windows that every member has removed count as removed here too, whatever {@code keep} is. */
  void take(int member, RemovalSurvey.OldestHistory answer) {
    if (survey == null) {
      return;
    }
    survey.take(member, answer);
    if (survey.silentAmong(repair.membersWithDisks()).length == 0) {
      long removedBefore = survey.removedBefore(reach, repair.keptFrom());
      survey = null;
      if (removedBefore > shard.report().oldest()) {
        LOG.warn(
            "No member has the windows of partition {} before {}, or their events, since a shorter keep has removed them. They count as removed.",
            shard.partition(),
            removedBefore);
        shard.tell(one -> one.removeBefore(removedBefore));
      }
    }
  }

  /** Each request that stays unanswered moves the next detour on to another node. */
  private void askByAnotherWay() {
    detourAt = Micros.NEVER;
    List<Integer> ways =
        hop == source ? repair.detours(shard.partition(), source) : List.of(source);
    if (!ways.isEmpty()) {
      sendRequest(ways.get(Math.floorMod(unansweredRequests, ways.size())));
    }
  }

  private void sendRequest(int to) {
    Writer out = ArchiveMessage.FETCH.about(shard.partition());
    new ArchiveMessage.Route(host.self(), source).writeTo(out).int64(request);
    host.network().send(to, resume.writeTo(requested.writeTo(out)));
  }

  /** Takes an answer that came from the node {@code via}. */
  void take(int via, long answered, Excerpt excerpt) {
    if (state != State.ASKING || answered != request || !repair.isCurrent(this)) {
      return;
    }
    hop = via;
    if (excerpt.parts().isEmpty()) {
      if (source == host.self() && scratchWasComplete) {
        recomputedBefore = requested.end();
        repair.finishRecomputing(shard.partition());
        madeProgress();
      }
      gotNothing();
      return;
    }
    if (source != host.self()) {
      repair.throttle().charge(excerpt.bytes());
      demandUnmetSince = Micros.NEVER;
    }
    state = State.WRITING;
    shard.copyIn(
        excerpt,
        copied -> {
          resume = copied == null ? Excerpt.Resume.NONE : copied.resume();
          madeProgress();
          if (copied == null) {
            state = State.IDLE;
            dueAt = host.loop().now() + settings.paced(BETWEEN_ROUNDS_MICROS);
          } else {
            host.counters().add(Counter.ARCHIVE_BYTES_COPIED, excerpt.bytes());
            next();
          }
        });
  }

  private void gotNothing() {
    fruitless.add(source);
    next();
  }

  private void madeProgress() {
    fruitless.clear();
    fruitlessSince = Micros.NEVER;
    nobodyHasIt = false;
  }
}
