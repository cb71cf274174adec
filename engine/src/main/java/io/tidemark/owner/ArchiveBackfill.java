package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.ArchiveChunk;
import io.tidemark.owner.archive.ArchiveFolder;
import io.tidemark.owner.archive.ArchiveGaps;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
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
final class ArchiveBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveBackfill.class);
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

  private static final int MAX_RANGES = 64;

  private enum State {
    IDLE,
    THROTTLED,
    ASKING,
    WRITING
  }

  final ShardHandle shard;

  private final Host host;
  private final Settings settings;
  private final InfluenceBounds influence;
  private final ArchiveRepair repair;
  private State state = State.IDLE;
  private long dueAtMicros = Micros.BEGINNING;
  private long request;
  private ArchiveGaps requested = ArchiveGaps.NONE;
  private boolean scratchWasComplete;
  private int source = -1;

  /** The node to which requests for the source are sent: the source itself, or a detour. */
  private int hop = -1;

  private long detourAtMicros = Micros.NEVER;
  private int unansweredRequests;
  private ArchiveChunk.Resume resume = ArchiveChunk.Resume.NONE;

  /** The sources that have had nothing since the last progress or pause. */
  private final Set<Integer> emptySources = new HashSet<>();

  private long noProgressSinceMicros = Micros.NEVER;
  private boolean nobodyHasIt;

  /** The end of what the last recomputation could not fill. Later gaps have their turn first. */
  private long recomputedBeforeMicros = Micros.BEGINNING;

  /** Null while none is open. */
  private RemovalSurvey survey;

  private long surveyDueAtMicros = Micros.BEGINNING;
  private int surveyRounds;

  private long demandedMicros;
  private long demandedAtMicros = Micros.BEGINNING;
  private long demandUnmetSinceMicros = Micros.NEVER;

  ArchiveBackfill(Host host, ArchiveRepair repair, ShardHandle shard) {
    this.host = host;
    this.settings = host.layout().settings();
    this.influence = new InfluenceBounds(settings);
    this.repair = repair;
    this.shard = shard;
  }

  /** A reader has been turned away from this window. One reader is served at a time. */
  void demand(long window) {
    if (!isWaitedFor() || window == demandedMicros) {
      demandedMicros = window;
      demandedAtMicros = host.loop().nowMicros();
    }
  }

  void tick() {
    long now = host.loop().nowMicros();
    demandUnmetSinceMicros =
        isWaitedFor() && isUrgent() ? Math.min(demandUnmetSinceMicros, now) : Micros.NEVER;
    if (state == State.ASKING && now >= dueAtMicros) {
      unansweredRequests++;
      hop = source;
      gotNothing();
    } else if (state == State.ASKING && now >= detourAtMicros) {
      askByAnotherWay();
    } else if (state == State.IDLE && now >= dueAtMicros) {
      next();
    }
  }

  /** Whether what comes next is what a reader has asked for. */
  boolean isUrgent() {
    return !demandedGaps().isEmpty() && repair.fillsOnDemand(shard.partition());
  }

  long demandedWindow() {
    return demandedMicros;
  }

  long demandUnmetMicros() {
    return host.loop().nowMicros() - demandUnmetSinceMicros;
  }

  /** The windows that should be computed again, since no other node has them. */
  Optional<ArchiveGaps.Range> toRecompute() {
    if (!nobodyHasIt) {
      return Optional.empty();
    }
    List<ArchiveGaps.Range> kept =
        repair.computable(wanted()).ranges().stream()
            .filter(range -> range.untilMicros() > shard.report().oldestMicros())
            .toList();
    return kept.stream()
        .filter(range -> range.untilMicros() > recomputedBeforeMicros)
        .findFirst()
        .or(() -> kept.stream().findFirst());
  }

  private boolean isWaitedFor() {
    return demandedGaps().firstFrom(Micros.BEGINNING) <= demandedMicros + influence.marginMicros();
  }

  private ArchiveGaps fillable() {
    Shard.ShardStatus report = shard.report();
    return report
        .gaps()
        .within(report.oldestMicros() - influence.marginMicros(), report.fillableBeforeMicros());
  }

  private ArchiveGaps demandedGaps() {
    return host.loop().nowMicros() - demandedAtMicros > DEMAND_MICROS
        ? ArchiveGaps.NONE
        : fillable().within(demandedMicros - influence.marginMicros(), Micros.NEVER);
  }

  private ArchiveGaps wanted() {
    ArchiveGaps gaps =
        shard.report().gaps().isEmpty()
            ? ArchiveGaps.NONE
            : isUrgent()
                ? demandedGaps()
                : repair.fillsAll(shard.partition()) ? fillable() : ArchiveGaps.NONE;
    return new ArchiveGaps(gaps.ranges().subList(0, Math.min(MAX_RANGES, gaps.ranges().size())));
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
    long now = host.loop().nowMicros();
    List<Integer> sources = new ArrayList<>(repair.sources(partition));
    sources.removeAll(emptySources);
    noProgressSinceMicros = Math.min(noProgressSinceMicros, now);
    if (sources.isEmpty()) {
      emptySources.clear();
      nobodyHasIt = now - noProgressSinceMicros >= settings.paced(RECOMPUTE_AFTER_MICROS);
      if (nobodyHasIt && now >= surveyDueAtMicros) {
        surveyDueAtMicros = now + settings.paced(SURVEY_PERIOD_MICROS);
        surveyMembers();
      }
      state = State.IDLE;
      dueAtMicros = now + settings.paced(BETWEEN_ROUNDS_MICROS);
      return;
    }
    if (!sources.contains(source)) {
      source = sources.get(0);
      hop = source;
    }
    request = host.random().nextLong();
    state = State.ASKING;
    dueAtMicros = now + settings.paced(ANSWER_MICROS);
    detourAtMicros =
        source == host.self() ? Micros.NEVER : now + settings.paced(DETOUR_AFTER_MICROS);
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
        chunk -> take(host.self(), id, chunk));
  }

  /**
   * Windows that neither an archive nor the lanes can give count as removed, as far as they are
   * older than this node's own {@code keep}. {@code Retention} would come to them too, but perhaps
   * days later, since each node counts running time by itself and only roughly.
   */
  private void giveUpExpiredWindows() {
    long expiredBefore =
        Math.min(
            repair.recomputation().lacksEventsBefore(shard.partition()), repair.keptFromMicros());
    if (fillable().firstFrom(shard.report().oldestMicros()) < expiredBefore) {
      shard.tell(one -> one.removeBefore(expiredBefore));
    }
  }

  /** Asks the members that have not answered yet, and from the second time also by a detour. */
  private void surveyMembers() {
    long oldest = shard.report().oldestMicros();
    long gapFrom = fillable().firstFrom(oldest);
    if (gapFrom == Micros.NEVER) {
      return;
    }
    if (survey == null || survey.question.gapFromMicros() != gapFrom) {
      survey =
          new RemovalSurvey(new RemovalSurvey.Question(host.random().nextLong(), oldest, gapFrom));
      surveyRounds = 0;
    }
    for (int member : survey.silentAmong(repair.membersWithDisks())) {
      WireWriter out = ArchiveMessage.SURVEY.about(shard.partition());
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
      long removedBefore = survey.removedBefore(influence, repair.keptFromMicros());
      survey = null;
      if (removedBefore > shard.report().oldestMicros()) {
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
    detourAtMicros = Micros.NEVER;
    List<Integer> ways =
        hop == source ? repair.detours(shard.partition(), source) : List.of(source);
    if (!ways.isEmpty()) {
      sendRequest(ways.get(Math.floorMod(unansweredRequests, ways.size())));
    }
  }

  private void sendRequest(int to) {
    WireWriter out = ArchiveMessage.FETCH.about(shard.partition());
    new ArchiveMessage.Route(host.self(), source).writeTo(out).int64(request);
    host.network().send(to, resume.writeTo(requested.writeTo(out)));
  }

  /** Takes an answer that came from the node {@code via}. */
  void take(int via, long answered, ArchiveChunk chunk) {
    if (state != State.ASKING || answered != request || !repair.isCurrent(this)) {
      return;
    }
    hop = via;
    if (chunk.parts().isEmpty()) {
      if (source == host.self() && scratchWasComplete) {
        recomputedBeforeMicros = requested.endMicros();
        repair.finishRecomputing(shard.partition());
        madeProgress();
      }
      gotNothing();
      return;
    }
    if (source != host.self()) {
      repair.throttle().charge(chunk.bytes());
      demandUnmetSinceMicros = Micros.NEVER;
    }
    state = State.WRITING;
    shard.copyIn(
        chunk,
        copied -> {
          resume = copied == null ? ArchiveChunk.Resume.NONE : copied.resume();
          madeProgress();
          if (copied == null) {
            state = State.IDLE;
            dueAtMicros = host.loop().nowMicros() + settings.paced(BETWEEN_ROUNDS_MICROS);
          } else {
            host.counters().add(Counter.ARCHIVE_BYTES_COPIED, chunk.bytes());
            next();
          }
        });
  }

  private void gotNothing() {
    emptySources.add(source);
    next();
  }

  private void madeProgress() {
    emptySources.clear();
    noProgressSinceMicros = Micros.NEVER;
    nobodyHasIt = false;
  }
}
