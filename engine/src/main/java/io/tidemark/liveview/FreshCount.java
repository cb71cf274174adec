package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.EventColumns;
import io.tidemark.event.Event;
import io.tidemark.query.FreshKey;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Stamp;
import io.tidemark.views.Partial;
import io.tidemark.views.ViewTotals;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up keys of one shard in the open window, in a job: what its store has, their {@link Tails},
 * and each event in hand that neither has.
 */
final class FreshCount {
  private final ViewContext context;
  private final ViewPlan plan;
  private final Tails tails;
  private final StepStore.Published stored;
  private final KeyReader reader;
  private final long presentMicros;
  private final @Nullable KeptKeys kept;
  private @Nullable EntryWriter writer;

  private FreshCount(
      ViewContext context,
      StepStore store,
      StepStore.Published stored,
      Tails tails,
      @Nullable KeptKeys kept,
      long nowMicros)
      throws IOException {
    this.context = context;
    this.plan = tails.plan;
    this.tails = tails;
    this.stored = stored;
    this.kept = kept;
    reader =
        new KeyReader(
            kept == null ? stored.runs() : kept.withIndexes(stored.runs()), store.scratch());
    presentMicros = Math.max(nowMicros, stored.positions().latestMicros());
  }

  /** Empty if the tails no longer fit the store, so that others must be fetched. */
  static Optional<FreshCount> of(
      ViewContext context, StepStore store, Tails tails, @Nullable KeptKeys kept, long clockMicros)
      throws IOException {
    ViewPlan plan = tails.plan;
    long now = Math.max(Math.max(clockMicros, tails.frontier()), plan.beginMicros);
    Optional<StepStore.Published> stored =
        store
            .published(plan.stepOf(now) - plan.stepsInWindow() + 1)
            .filter(found -> tails.goOnFrom(found.positions()));
    return stored.isEmpty()
        ? Optional.empty()
        : Optional.of(new FreshCount(context, store, stored.get(), tails, kept, now));
  }

  /** Empty if its tail is too large. It is quickest if the keys' hashes rise. */
  Optional<ViewResult> result(FreshKey wanted, Tails.Place place) throws IOException {
    Optional<List<TailPiece>> tail = tails.beyond(stored.positions(), place);
    if (tail.isEmpty()) {
      return Optional.empty();
    }
    // An event from a clock that is ahead opens the next window, or it would be left out.
    long lastStep = lastFiledStep(tail.get(), plan.stepOf(presentMicros));
    List<TailPiece> inHand = List.of();
    if (tails.lacksEventInHand(place)) {
      long now =
          Math.max(Math.max(presentMicros, plan.startOf(lastStep)), plan.outline.sinceMicros());
      Event event = requireNonNull(wanted.inHand());
      inHand =
          piecesOf(
              event.stamp() != null ? event : event.withStamp(new Stamp(now, now)), wanted.key());
      lastStep = lastFiledStep(inHand, lastStep);
    }
    tail.get().forEach(piece -> Partial.check(new WireReader(piece.partial()), plan.view));
    ViewKey key = wanted.key();
    int hash = context.order.of(key);
    List<TailPiece> unstored = Stream.concat(tail.get().stream(), inHand.stream()).toList();
    ViewResult result =
        kept == null ? null : kept.result(plan, stored, key, hash, lastStep, unstored);
    if (result == null) {
      ViewTotals totals =
          reader.count(plan, hash, key, lastStep, inHand, tail.get(), context.memory.keyBytes());
      result = plan.result(key, plan.startOf(lastStep + 1), totals);
    }
    return Optional.of(result.with(Status.PROVISIONAL));
  }

  private long lastFiledStep(List<TailPiece> pieces, long leastStep) {
    long step = leastStep;
    for (TailPiece piece : pieces) {
      step = piece.hasFiled() ? Math.max(step, plan.stepOf(piece.fromMicros())) : step;
    }
    return step;
  }

  /** One for each step that its stamp touches, if the view takes it under that key. */
  private List<TailPiece> piecesOf(Event event, ViewKey key) {
    EventColumns columns = new EventColumns();
    columns.add(event.withFirstFields(context.host.layout().schema().fields().size()));
    writer = writer == null ? new EntryWriter(plan) : writer;
    writer.turnTo(columns);
    List<TailPiece> pieces = new ArrayList<>();
    Stamp stamp = event.savedStamp();
    for (long step = plan.stepOf(stamp.earliest()); step <= plan.stepOf(stamp.latest()); step++) {
      RoundPart whole = new RoundPart(plan, plan.startOf(step), plan.startOf(step + 1));
      WireWriter entry = new WireWriter();
      if (writer.write(whole, 0, entry) && Entry.hasKey(entry.array(), 0, key)) {
        byte[] partial =
            Arrays.copyOfRange(entry.array(), Entry.keyEnd(entry.array(), 0), entry.size());
        pieces.add(new TailPiece(whole.fromMicros, step == plan.stepOf(stamp.midpoint()), partial));
      }
    }
    return pieces;
  }
}
