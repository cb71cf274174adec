package io.tidemark.query;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Answers a group of subscriptions from whichever owner is first. Each step is a {@link
 * HedgedRead}, whose asks are answered by pushes.
 */
final class HedgedSource implements SharedReads.Source, OwnerAsker {
  private final HedgedReads reads;
  private final MirrorRoutes routes;
  private final PushInbox inbox;
  private final Map<Integer, MirrorRoutes.Route> routeByOwner = new TreeMap<>();
  private int asksOfThisStep;

  /**
   * Whether the last answer was waited for. If not, the reader is new or reads a backlog, and it is
   * only a guess when the next is due.
   */
  private boolean keepsUp;

  HedgedSource(HedgedReads reads, MirrorRoutes routes) {
    this.reads = reads;
    this.routes = routes;
    this.inbox = new PushInbox(reads.loop(), this::open);
  }

  @Override
  public Cancellable ask(SharedReads.Ask ask, Consumer<Answer> reply) {
    asksOfThisStep = 0;
    long dueInMicros = ask.dueAtMicros() - reads.loop().nowMicros();
    Cancellable check =
        reads
            .loop()
            .schedule(
                Math.max(0, dueInMicros) + HedgedRead.HEDGE_MARGIN_MICROS, this::checkMirrors);
    long windowMicros = reads.layout().settings().windowMicros();
    Cancellable lateness = watchForLateFinal(ask.query(), dueInMicros);
    HedgedRead read =
        new HedgedRead(
            reads,
            this,
            ask.query(),
            Micros.NEVER,
            answer -> {
              noteIfFromFartherOwner(ask.query(), answer);
              keepsUp = reads.loop().nowMicros() > ask.dueAtMicros() - windowMicros / 2;
              check.cancel();
              lateness.cancel();
              reply.accept(answer);
            });
    // A reader that is further behind gets a backlog, which one owner gives as well as three.
    if (ask.query() instanceof Query.Finals
        && keepsUp
        && dueInMicros > -windowMicros
        && reads.followsAllOwners()) {
      read.raceAllOwners();
    }
    read.start(dueInMicros);
    return () -> {
      check.cancel();
      lateness.cancel();
      read.cancel();
    };
  }

  /**
   * A final that is late because the reader's link is full would only be later with more copies.
   */
  private Cancellable watchForLateFinal(Query query, long dueInMicros) {
    if (!keepsUp || dueInMicros <= 0 || !(query instanceof Query.Finals)) {
      return Cancellable.NOTHING;
    }
    long lateMicros =
        Math.max(HedgedRead.HEDGE_MARGIN_MICROS, reads.ownersSpreadMicros(query.partition()));
    return reads
        .loop()
        .schedule(
            dueInMicros + lateMicros,
            () -> {
              if (routeByOwner.keySet().stream().noneMatch(this::isReceivingFrom)) {
                reads.noteLateFinal();
              }
            });
  }

  /** An owner that stays late soon makes its lateness the usual, but goes on losing. */
  private void noteIfFromFartherOwner(Query query, Answer answer) {
    if (keepsUp && query instanceof Query.Finals && answer instanceof Answer.Blocks finals) {
      long furtherMicros =
          reads.roundTripMicros(finals.owner())
              - reads.roundTripMicros(reads.soonestOwner(query.partition()));
      if (furtherMicros / 2 > HedgedRead.HEDGE_MARGIN_MICROS) {
        reads.noteLateFinal();
      }
    }
  }

  @Override
  public Cancellable ask(int owner, Query query, long waitMicros, Consumer<Answer> reply) {
    asksOfThisStep++;
    Cancellable asked = inbox.ask(owner, (Query.Chained) query, reply);
    if (asksOfThisStep > 1) {
      checkMirrors();
    }
    return asked;
  }

  /**
   * When a second owner is asked, which is shortly before a final is due, and when that is late.
   */
  private void checkMirrors() {
    routeByOwner.values().forEach(MirrorRoutes.Route::check);
  }

  private Cancellable open(Follow follow, Consumer<Push> pushes) {
    MirrorRoutes.Route route = routes.open(follow, asksOfThisStep > 1, pushes);
    routeByOwner.put(follow.owner(), route);
    return route;
  }

  @Override
  public boolean isReceivingFrom(int owner) {
    return reads.querySender().isReceivingFrom(wayFrom(owner));
  }

  @Override
  public boolean isWayBusyFrom(int owner) {
    return reads.querySender().isWayBusyFrom(wayFrom(owner));
  }

  private int wayFrom(int owner) {
    MirrorRoutes.Route route = routeByOwner.get(owner);
    return route == null ? owner : route.way();
  }

  @Override
  public void cancel() {
    inbox.cancel();
  }
}
