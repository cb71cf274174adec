package io.tidemark.read;

import io.tidemark.host.Host;
import io.tidemark.host.ThresholdWaiters;
import io.tidemark.host.Timing;
import io.tidemark.owner.answers.PendingQueries;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.Feeds;
import io.tidemark.time.Alarm;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Lets the owner deny an event only when it is up to date: when its feeds have passed a barrier
 * that was raised after the look-up arrived. Like Raft's read index, this makes "not found"
 * linearizable, whatever the clocks say. An owner that is cut off, or that waits for a stalled
 * lane, says that it can't know.
 */
public final class LinearizableLookUps implements QueryTransport.Local {
  private static final Answer CANNOT_KNOW =
      new Answer.Unavailable(
          "This owner has not heard from every lane lately, so it can't tell whether the event was saved. Ask another node, or again soon.");

  private static final long BARRIER_TAKES_MICROS = Timing.REFRESH_MICROS;

  /** How far one partition's feeds have come, and the look-ups that wait for that. */
  private record FeedMarks(ThresholdWaiters barrier, ThresholdWaiters frontier) {}

  private final Host host;
  private final QueryTransport.Local owner;
  private final IntFunction<Optional<Feeds>> feedsOfPartition;
  private final IntToLongFunction passedBarrier;
  private final LongSupplier raiseBarrier;
  private final Map<Integer, FeedMarks> awaitedByPartition = new TreeMap<>();
  private final Alarm alarm;

  public LinearizableLookUps(
      Host host,
      QueryTransport.Local owner,
      IntFunction<Optional<Feeds>> feedsOfPartition,
      IntToLongFunction passedBarrier,
      LongSupplier raiseBarrier) {
    this.host = host;
    this.owner = owner;
    this.feedsOfPartition = feedsOfPartition;
    this.passedBarrier = passedBarrier;
    this.raiseBarrier = raiseBarrier;
    this.alarm = new Alarm(host.loop(), this::pollFeeds);
  }

  /** Costs the same however many look-ups wait. */
  private void pollFeeds() {
    for (FeedMarks marks : List.copyOf(awaitedByPartition.values())) {
      marks.barrier().release();
      marks.frontier().release();
    }
    awaitedByPartition.values().removeIf(marks -> !marks.barrier().hasWaiters());
    if (!awaitedByPartition.isEmpty()) {
      alarm.ringBy(host.loop().nowMicros() + Timing.BATCH_MICROS);
    }
  }

  private FeedMarks marksOf(int partition) {
    return new FeedMarks(
        new ThresholdWaiters(() -> passedBarrier.applyAsLong(partition)),
        new ThresholdWaiters(() -> frontierMicros(partition)));
  }

  private long frontierMicros(int partition) {
    return feedsOfPartition
        .apply(partition)
        .map(feeds -> feeds.frontier().micros())
        .orElse(Micros.BEGINNING);
  }

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.FindEvent find)) {
      return owner.ask(query, token, waitMicros, reply);
    }
    LookUp lookUp = new LookUp(find, token, waitMicros, reply);
    // A barrier that is passed during the wait adds nothing to it. Most events come before that.
    long untilNeededMicros = waitMicros - host.layout().settings().paced(BARRIER_TAKES_MICROS);
    if (untilNeededMicros > 0) {
      lookUp.waits.add(host.loop().schedule(untilNeededMicros, lookUp::needBarrier));
    } else if (waitMicros > 0) {
      lookUp.needBarrier();
    }
    lookUp.search(waitMicros);
    return lookUp;
  }

  private final class LookUp implements Cancellable {
    private final Query.FindEvent query;
    private final String token;
    private final Consumer<Answer> reply;
    private final long giveUpAtMicros;

    /** 0 until it is needed, so that an event which is found soon costs no messages. */
    private long barrier;

    /** Whichever of these ends first has it confirmed again. */
    private final List<Cancellable> waits = new ArrayList<>();

    private Cancellable searching = Cancellable.NOTHING;

    LookUp(Query.FindEvent query, String token, long waitMicros, Consumer<Answer> reply) {
      this.token = token;
      this.query = query;
      this.reply = reply;
      this.giveUpAtMicros =
          host.loop().nowMicros()
              + waitMicros
              + Query.FindEvent.CONFIRMATION_MICROS
              + Query.FindEvent.extraMicros(host.layout().settings());
    }

    void search(long waitMicros) {
      boolean upToDate = isUpToDate();
      searching =
          owner.ask(
              query,
              token,
              waitMicros,
              answer -> {
                if (answer == PendingQueries.CHECKING_FOR_REPEAT
                    && host.loop().nowMicros() < giveUpAtMicros) {
                  // The read from the disk usually ends within milliseconds.
                  waits.add(host.loop().schedule(Timing.BATCH_MICROS, this::confirm));
                } else if (upToDate || !(answer instanceof Answer.NotFound)) {
                  stopWaiting();
                  reply.accept(answer);
                } else {
                  confirm();
                }
              });
    }

    /** Searches again once all that may be missing has arrived. */
    void confirm() {
      stopWaiting();
      if (isUpToDate()) {
        search(0);
      } else if (host.loop().nowMicros() >= giveUpAtMicros) {
        reply.accept(CANNOT_KNOW);
      } else {
        awaitNews();
      }
    }

    void needBarrier() {
      if (barrier == 0) {
        barrier = raiseBarrier.getAsLong();
      }
    }

    private void awaitNews() {
      needBarrier();
      FeedMarks marks =
          awaitedByPartition.computeIfAbsent(query.partition(), LinearizableLookUps.this::marksOf);
      waits.add(marks.barrier().await(barrier, this::confirm));
      if (query.sent() != null) {
        long lastSaved =
            Math.min(query.sent(), Micros.NEVER) + host.layout().settings().horizonMicros();
        waits.add(marks.frontier().await(lastSaved + 1, this::confirm));
      }
      waits.add(host.loop().schedule(giveUpAtMicros - host.loop().nowMicros(), this::confirm));
      alarm.ringBy(host.loop().nowMicros() + Timing.BATCH_MICROS);
    }

    private void stopWaiting() {
      waits.forEach(Cancellable::cancel);
      waits.clear();
    }

    /** No copy is saved later than a horizon after {@code sent}, so old ones need no news. */
    private boolean isUpToDate() {
      long horizon = host.layout().settings().horizonMicros();
      return (barrier > 0 && passedBarrier.applyAsLong(query.partition()) >= barrier)
          || (query.sent() != null && query.sent() < frontierMicros(query.partition()) - horizon);
    }

    @Override
    public void cancel() {
      stopWaiting();
      searching.cancel();
    }
  }
}
