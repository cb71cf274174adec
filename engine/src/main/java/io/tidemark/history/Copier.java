package io.tidemark.history;

import io.tidemark.history.Message.Excerpt;
import io.tidemark.history.Message.Fetch;
import io.tidemark.history.Message.Piece;
import io.tidemark.history.Message.Resume;
import io.tidemark.history.SeriesPolicy.Want;
import io.tidemark.history.Sources.Offer;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the gaps of one series, with one request at a time. It belongs to the node's loop.
 *
 * <p>It copies a <em>piece</em> at a time: the part of a gap that one of another node's files
 * covers. A piece goes into a draft, block by block, and the draft joins the catalog once it is
 * complete. In a chained series the blocks must lead to the hash at which the gap ends, so the
 * newest piece comes first, and its start then vouches for the next.
 */
final class Copier {
  private static final Logger LOG = LoggerFactory.getLogger(Copier.class);

  /** However slow answers have been, a silent source is given up after this many usual limits. */
  private static final int MAX_PATIENCE = 16;

  /** An answer may wait for a new connection, and then for TCP's slow start. */
  private static final int ROUND_TRIPS_TO_ANSWER = 8;

  /**
   * A source drops requests beyond twice as many, and would be taken for silent. Each answer also
   * waits in memory until it is written.
   */
  private static final int MAX_ARCHIVES_AT_ONCE = 32;

  private static final int MAX_ARCHIVES_IN_BULK = 4;

  private sealed interface State {}

  private record Idle() implements State {}

  private record Throttled(Throttle by) implements State {}

  private record Fetching(Offer source, Fetch request, long sentAtMicros, long limitMicros)
      implements State {}

  private record Writing() implements State {}

  /** The disk has refused a write. */
  private record Resting(long untilMicros) implements State {}

  /** A piece of which some has come, last from that node, in an excerpt with that revision. */
  private record Draft(HistoryWriter file, Span piece, int node, long revision, PartialBlock next) {
    Range rest() {
      return new Range(file.span().end().position(), piece.end().position());
    }

    /** Until a new source's first block is complete, the file has the old one's attachments. */
    Resume resume() {
      int attachments =
          next.parts().isEmpty()
              ? file.waitingAttachments()
              : next.parts().get(0).header().attachmentsBefore();
      return new Resume(revision, attachments, next.bytes());
    }
  }

  private record Plan(Offer source, Urgency urgency, boolean resumesDraft) {}

  private enum Verdict {
    TAKEN,
    REFUSED,
    UNWRITTEN
  }

  private record Outcome(Verdict verdict, Optional<Draft> unfinished) {}

  private final Context context;
  private final Host host;
  private final Catalog catalog;

  private final SeriesPolicy policy;
  private final Sources sources;
  private final Runnable onWritten;
  private final Throttle recentThrottle;

  /** A last copy must not wait until what came at the slower rate is paid for. */
  private final Throttle lastCopyThrottle;

  private State state = new Idle();
  private Optional<Draft> draft = Optional.empty();

  /** How long the last answer took, or was waited for. */
  private long lastAnswerMicros;

  Copier(
      Context context, Catalog catalog, SeriesPolicy policy, Sources sources, Runnable onWritten) {

    this.context = context;
    this.catalog = catalog;

    this.policy = policy;
    this.sources = sources;
    this.onWritten = onWritten;
    host = context.host();
    recentThrottle = new Throttle(host.loop(), recentBytesPerSecond(), () -> {});
    lastCopyThrottle =
        new Throttle(host.loop(), Urgency.LAST_COPY.speed * recentBytesPerSecond(), () -> {});
  }

  /** Takes the next step, if one is due. It may be called at any time. */
  void advance() {
    if (state instanceof Fetching fetching && isOverdue(fetching)) {
      lastAnswerMicros = fetching.limitMicros();
      sources.forget(fetching.source().node());
      context.archivesUnderWay().remove(catalog.id());
      state = new Idle();
    } else if (state instanceof Resting resting && context.nowMicros() >= resting.untilMicros()) {
      state = new Idle();
    }
    if ((state instanceof Idle || state instanceof Throttled) && !mustWaitItsTurn()) {
      plan().map(plan -> throttleFor(plan.urgency())).ifPresent(this::waitFor);
    }
  }

  boolean isIdle() {
    return state instanceof Idle;
  }

  /** Lanes are few, and they and what a reader waits for are never put off. */
  private boolean mustWaitItsTurn() {
    return catalog.id().kind() == SeriesKind.ARCHIVE
        && context.archivesUnderWay().size() >= MAX_ARCHIVES_AT_ONCE
        && policy.awaited().isEmpty();
  }

  /** After a slow answer, a source that seems silent may only be busy with the next. */
  private boolean isOverdue(Fetching fetching) {
    return context.nowMicros() - fetching.sentAtMicros() > fetching.limitMicros()
        || (lastAnswerMicros < context.paced(Context.ANSWER_MICROS)
            && sources.isFromSilentNode(fetching.source()));
  }

  /** A more urgent request does not wait behind the throttle of a less urgent one. */
  private void waitFor(Throttle throttle) {
    Throttled waiting = new Throttled(throttle);
    if (!state.equals(waiting)) {
      state = waiting;
      throttle.whenAllowed(
          () -> {
            if (state == waiting) {
              state = new Idle();
              plan()
                  .filter(plan -> throttleFor(plan.urgency()) == throttle && !mustWaitItsTurn())
                  .ifPresent(this::fetch);
            }
          });
    }
  }

  /** A draft is finished first, at the urgency of whatever waits for it. */
  private Optional<Plan> plan() {
    List<Want> wants = context.isDiskFull() ? List.of() : policy.wants();
    if (draft.isPresent() && (wants.isEmpty() || !catalog.coverage().admits(draft.get().piece()))) {
      dropDraft();
    }
    for (Want want : wants) {
      Optional<Offer> newest = sources.newestWithin(want.range());
      if (newest.isPresent()
          && (!want.isSpare()
              || sources.hasFewerRivals(newest.get(), SeriesPolicy.ENOUGH_COPIES - 1))) {
        Optional<Offer> rest = draft.flatMap(one -> sources.startOf(one.rest(), one.node()));
        Urgency urgency = urgency(want, newest.get());
        return Optional.of(new Plan(rest.orElse(newest.get()), urgency, rest.isPresent()));
      }
    }
    return Optional.empty();
  }

  private Urgency urgency(Want want, Offer offer) {
    if (!want.isRecent()) {
      return hasRoomForBulk() ? Urgency.OLD_IN_BULK : Urgency.OLD;
    }
    return sources.hasFewerRivals(offer, 1) ? Urgency.LAST_COPY : Urgency.RECENT;
  }

  private boolean hasRoomForBulk() {
    long answerBytes =
        (long) Urgency.OLD_IN_BULK.speed * host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES);
    return context.pace().isRaised()
        && context.archivesUnderWay().size() < MAX_ARCHIVES_IN_BULK
        && answerBytes <= host.busyLinkBytes();
  }

  private void fetch(Plan plan) {
    if (!plan.resumesDraft()) {
      dropDraft();
    }
    Offer source = plan.source();
    Optional<Resume> resume = draft.map(Draft::resume);
    long fromMicros = policy.fetchedFromMicros(plan.urgency());
    Fetch request =
        new Fetch(host.random().nextLong(), source.range(), fromMicros, plan.urgency(), resume);
    state = new Fetching(source, request, context.nowMicros(), limitMicros(plan));
    if (catalog.id().kind() == SeriesKind.ARCHIVE) {
      context.archivesUnderWay().add(catalog.id());
    }
    host.network().send(source.node(), request.toBytes(catalog.id()), 0);
  }

  /** One block may be far larger than a usual answer, so the limit grows while it is missed. */
  private long limitMicros(Plan plan) {
    long extraBytes =
        (plan.urgency().speed - 1L) * host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES);
    long usual =
        context.paced(Context.ANSWER_MICROS)
            + ROUND_TRIPS_TO_ANSWER * sources.roundTripMicros(plan.source())
            + extraBytes * Micros.SECOND / recentBytesPerSecond();
    return Math.max(usual, Math.min(MAX_PATIENCE * usual, 2 * lastAnswerMicros));
  }

  void onExcerpt(int from, Excerpt excerpt) {
    if (!(state instanceof Fetching fetching)
        || fetching.source().node() != from
        || fetching.request().id() != excerpt.id()) {
      return;
    }
    lastAnswerMicros = context.nowMicros() - fetching.sentAtMicros();
    Urgency urgency = fetching.request().urgency();
    throttleFor(urgency).charge(excerpt.storedBytes(), fetching.sentAtMicros());
    if (urgency.isOld()) {
      context.pace().noteCopied(from, excerpt.storedBytes());
    }
    Optional<Draft> resumed = draft;

    draft = Optional.empty();
    state = new Writing();
    context
        .writer()
        .submit(
            () -> write(excerpt, fetching.source(), resumed),
            outcome -> afterWrite(outcome, fetching.source(), excerpt));
  }

  /** It runs as a job, and uses none of the copier's state. */
  private Outcome write(Excerpt excerpt, Offer source, Optional<Draft> resumed) throws IOException {
    if (excerpt.pieces().isEmpty()) {
      return new Outcome(Verdict.REFUSED, resumed);
    }
    Optional<Draft> open = resumed;
    Verdict verdict = Verdict.TAKEN;
    try {
      for (Piece piece : excerpt.pieces()) {
        Span span = open.map(Draft::piece).orElse(piece.span());
        if (open.isEmpty() && !catalog.coverage().admits(span)) {
          return new Outcome(Verdict.REFUSED, open);
        }
        HistoryWriter file = open.map(Draft::file).orElseGet(() -> catalog.draft(span.start()));
        PartialBlock next = open.map(Draft::next).orElse(PartialBlock.NONE);
        open =
            Optional.of(
                new Draft(file, span, source.node(), excerpt.revision(), PartialBlock.NONE));
        if (!piece.blocks().isEmpty()) {
          file.copy(piece.blocks());
        }
        if (!open.get().rest().isEmpty() && excerpt.part().isPresent()) {
          open = Optional.of(withPart(open.get(), next.with(excerpt.part().get())));
        }
        if (!open.get().rest().isEmpty()) {
          return new Outcome(Verdict.TAKEN, open);
        }
        if (!file.span().equals(span)) {
          throw new MalformedException("Its blocks do not lead to the stated end.");
        }
        catalog.adopt(file);
        open = Optional.empty();
      }
    } catch (MalformedException e) {
      LOG.warn("Another node's copy of {} does not fit this one. {}", catalog.id(), e.getMessage());
      verdict = Verdict.REFUSED;
    } catch (DiskUnavailableException e) {
      verdict = Verdict.UNWRITTEN;
    }
    if (open.isPresent()) {
      catalog.discard(open.get().file());
    }
    return new Outcome(verdict, Optional.empty());
  }

  /** Writes the block if that was its last part. A source cuts only what it sends whole. */
  private static Draft withPart(Draft draft, PartialBlock next) throws IOException {
    Optional<StoredBlock> block = next.complete();
    if (block.isEmpty()) {
      return new Draft(draft.file(), draft.piece(), draft.node(), draft.revision(), next);
    }
    BlockHeader header = block.get().header();
    if (!header.isAttachment() && !header.span().range().overlaps(draft.rest())) {
      throw new MalformedException("A block lies outside its piece.");
    }
    draft
        .file()
        .copy(List.of(header.isAttachment() ? block.get() : block.get().within(draft.rest())));
    return draft;
  }

  private void afterWrite(Outcome outcome, Offer source, Excerpt excerpt) {
    context.archivesUnderWay().remove(catalog.id());
    draft = outcome.unfinished();
    state = new Idle();
    switch (outcome.verdict()) {
      case TAKEN -> host.counters().add(catalog.id().kind().bytesCopied, excerpt.storedBytes());
      case REFUSED -> sources.failed(source.node(), source.range());
      case UNWRITTEN ->
          state = new Resting(context.nowMicros() + context.paced(Context.ANSWER_MICROS));
    }
    onWritten.run();
  }

  private void dropDraft() {
    draft.ifPresent(
        dropped ->
            context
                .writer()
                .submit(
                    () -> {
                      catalog.discard(dropped.file());
                      return dropped;
                    },
                    done -> {}));
    draft = Optional.empty();
  }

  private Throttle throttleFor(Urgency urgency) {
    return switch (urgency) {
      case OLD, OLD_IN_BULK -> context.pace().throttle();
      case RECENT -> recentThrottle;
      case LAST_COPY -> lastCopyThrottle;
    };
  }

  private long recentBytesPerSecond() {
    return host.tuning().get(SizeLimit.LANE_COPY_BYTES_PER_SECOND);
  }
}
