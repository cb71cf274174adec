package io.tidemark.liveview;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshKey;
import io.tidemark.query.Query;
import io.tidemark.result.FreshResult;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Query.FreshKeys}. In their {@linkplain FreshTurns turns}, the keys that one token
 * wants of one shard are gathered for a moment, and then share their {@link Tails} and a {@link
 * FreshCount}. Used on the node's loop.
 */
final class FreshAnswers {
  /** The longest that a key waits for company. It does not wait while no tails are on their way. */
  private static final long GATHER_MICROS = Micros.MILLI;

  /** So often a key's tails are fetched before it gives up on a store that keeps moving. */
  private static final int MOST_FETCHES = 3;

  private static final int MOST_KEYS_IN_BATCH = 512;

  private static final Answer CATCHING_UP = declined("This owner is catching up with the view.");

  private static final Answer TIME_UNKNOWN = declined("This node does not know the time yet.");

  private static final Answer TOO_LARGE =
      declined(
          "The key has more distinct values that are not final yet than a fresh read can take.");

  private final class Pending implements Cancellable {
    final Query.FreshKeys query;
    final String token;
    final Consumer<Answer> reply;
    final List<Optional<FreshResult>> results;
    @Nullable Answer failure;
    int left;
    final FreshTurns.Turn turn;

    /** Its jobs read this, and leave its keys out. */
    volatile boolean isOver;

    Pending(Query.FreshKeys query, String token, Consumer<Answer> reply) {
      this.query = query;
      this.token = token;
      this.reply = reply;
      left = query.keys().size();
      results = new ArrayList<>(Collections.nCopies(left, Optional.empty()));
      turn = turns.take(token, left, this::begin);
    }

    private void begin() {
      for (int index = 0; index < query.keys().size(); index++) {
        gather(new Part(this, index, 0));
      }
    }

    void countDown() {
      if (--left > 0) {
        return;
      }
      turn.end();
      if (!isOver) {
        if (failure == null || results.stream().anyMatch(Optional::isPresent)) {
          reply.accept(new Answer.FreshResults(results));
        } else if (failure instanceof Answer.Missing missing) {
          List<Integer> owners = context.ownersOf(query.partition());
          reply.accept(
              new Answer.Missing(missing.detail(), Micros.BEGINNING, Micros.BEGINNING, owners));
        } else {
          reply.accept(failure);
        }
      }
    }

    @Override
    public void cancel() {
      isOver = true;
      turn.withdraw();
    }
  }

  /** One key of a query, for which tails have been fetched so often. */
  private record Part(Pending pending, int index, int fetches) {
    FreshKey wanted() {
      return pending.query.keys().get(index);
    }

    void succeed(FreshResult result) {
      pending.results.set(index, Optional.of(result));
      pending.countDown();
    }

    /** A reader that is told of its own mistake asks for each key alone. */
    void fail(Answer why) {
      pending.failure = pending.failure instanceof Answer.Invalid ? pending.failure : why;
      pending.countDown();
    }
  }

  private record Group(String token, long view, int partition, boolean allowsStale) {}

  private record Placed(Part part, Tails.Place place, int hash) {}

  private record Batch(ViewShard shard, Tails tails, @Nullable KeptKeys kept, List<Placed> parts) {}

  private record Kept(KeptKeys keys, long readAtMicros) {}

  private final ViewContext context;
  private final Host host;
  private final ViewShards shards;
  private final ViewPlans plans;
  private final LongSupplier clockMicros;
  private final TailFetcher fetcher;
  private final FreshTurns turns;

  private final Map<Group, List<Part>> gathered = new LinkedHashMap<>();

  private final Map<ViewShard, Kept> kept = new LinkedHashMap<>();

  /** By token, those that have their tails. One job takes all that come in a turn. */
  private final Map<String, List<Batch>> fetched = new LinkedHashMap<>();

  /** By token, what the tails take that have not been counted. */
  private final Map<String, Long> heldBytes = new HashMap<>();

  FreshAnswers(ViewContext context, ViewShards shards, ViewPlans plans, LongSupplier clockMicros) {
    this.context = context;
    this.host = context.host;
    this.shards = shards;
    this.plans = plans;
    this.clockMicros = clockMicros;
    fetcher = new TailFetcher(context);
    turns = new FreshTurns(host, fetcher);
  }

  /** The node is well, so readers must not hold this against it. */
  private static Answer declined(String why) {
    return new Answer.Missing(why, Micros.BEGINNING, Micros.BEGINNING, List.of());
  }

  /** Replies once, in a later turn, unless it is cancelled first. */
  Cancellable ask(Query.FreshKeys query, String token, Consumer<Answer> reply) {
    return turns.isFull(token)
        ? host.loop().schedule(0, () -> reply.accept(Query.FreshKeys.BUSY))
        : new Pending(query, token, reply);
  }

  void take(int node, List<TailMessages.Outcome> outcomes) {
    fetcher.take(node, outcomes);
    turns.goOn();
  }

  /** Frees the kept keys of the shards that nobody has lately read. */
  void tidy() {
    long unreadBefore = host.loop().nowMicros() - Timing.EXPIRY_MICROS;
    List.copyOf(kept.entrySet()).stream()
        .filter(one -> one.getKey().isClosed() || one.getValue().readAtMicros() < unreadBefore)
        .forEach(one -> forgetKept(one.getKey()));
  }

  private void forgetKept(ViewShard shard) {
    Kept old = kept.remove(shard);
    if (old != null) {
      old.keys().close();
    }
  }

  /** Null near a loss, where a step may have half of a straddler, which would never slide out. */
  private @Nullable KeptKeys keptFor(ViewShard shard) {
    ViewPlan plan = shard.plan();
    long oldestMicros =
        plan.neededFromMicros(
            shard.lastEndMicros() - KeptKey.MOST_SLIDES * plan.outline.stepMicros());
    if (context.incompleteTotals(plan, shard.partition).firstFrom(oldestMicros) != Micros.NEVER) {
      forgetKept(shard);
      return null;
    }
    Kept old = kept.get(shard);
    KeptKeys keys = old == null ? new KeptKeys(shard.store(), context.memory) : old.keys();
    kept.put(shard, new Kept(keys, host.loop().nowMicros()));
    return keys;
  }

  private void gather(Part part) {
    if (gathered.isEmpty()) {
      host.loop().schedule(fetcher.isIdle() ? 0 : GATHER_MICROS, this::fetchGathered);
    }
    Pending pending = part.pending();
    Query.FreshKeys query = pending.query;
    Group group =
        new Group(pending.token, part.wanted().view(), query.partition(), query.allowsStale());
    gathered.computeIfAbsent(group, unused -> new ArrayList<>()).add(part);
  }

  private void fetchGathered() {
    Map<Group, List<Part>> all = new LinkedHashMap<>(gathered);
    gathered.clear();
    long now = clockMicros.getAsLong();
    all.forEach(
        (group, parts) -> {
          for (int from = 0; from < parts.size(); from += MOST_KEYS_IN_BATCH) {
            fetch(
                group, parts.subList(from, Math.min(parts.size(), from + MOST_KEYS_IN_BATCH)), now);
          }
        });
  }

  private void fetch(Group group, List<Part> parts, long nowMicros) {
    ViewPlan plan = plans.computed().get(group.view());
    ViewShard shard =
        plan == null || plan.ended != null ? null : shards.live(plan, group.partition());
    SourcePositions stored = shard == null || !shard.keepsPace() ? null : shard.store().positions();
    if (shard == null || stored == null || nowMicros == Micros.BEGINNING || isFull(group.token())) {
      Answer why = whyNot(group, plan, shard, nowMicros);
      parts.forEach(part -> part.fail(why));
      return;
    }
    Batch batch =
        new Batch(shard, new Tails(shard.plan(), stored), keptFor(shard), new ArrayList<>());
    for (Part part : parts) {
      FreshKey wanted = part.wanted();
      String fault = faultOf(wanted, shard, nowMicros);
      if (fault != null) {
        part.fail(new Answer.Invalid(fault));
      } else {
        int partition =
            wanted.inHand() == null ? 0 : host.layout().partitionOf(wanted.inHand().key());
        batch
            .parts()
            .add(
                new Placed(
                    part, batch.tails().add(wanted, partition), context.order.of(wanted.key())));
      }
    }
    if (!batch.parts().isEmpty()) {
      fetcher.fetch(
          batch.tails(),
          group.allowsStale(),
          failure -> {
            if (failure != null) {
              failAll(batch, declined(failure));
            } else if (isFull(group.token())) {
              failAll(batch, whyNot(group, plan, shard, nowMicros));
            } else {
              enqueue(group.token(), batch);
            }
          });
    }
  }

  private boolean isFull(String token) {
    return heldBytes.getOrDefault(token, 0L) > 2 * context.memory.tailBytes();
  }

  private Answer whyNot(
      Group group, @Nullable ViewPlan plan, @Nullable ViewShard shard, long nowMicros) {
    if (plan == null || plan.ended != null) {
      return plan != null || context.hasPassed(group.view())
          ? AlertSubscription.OVER
          : declined("This node has not heard of that view yet.");
    } else if (shard == null) {
      return shards
          .whyStopped(plan, group.partition())
          .map(FreshAnswers::declined)
          .orElse(CATCHING_UP);
    } else if (isFull(group.token())) {
      return new Answer.Unavailable("This owner has no memory left for this token's fresh reads.");
    }
    return nowMicros == Micros.BEGINNING ? TIME_UNKNOWN : declined(shard.whyBehind());
  }

  private @Nullable String faultOf(FreshKey wanted, ViewShard shard, long nowMicros) {
    ViewOutline view = shard.plan().outline;
    Settings settings = shard.plan().settings;
    Event event = wanted.inHand();
    if (view.whyNoKeys() != null) {
      return view.whyNoKeys();
    } else if (!view.fits(wanted.key())
        || view.partitionOf(wanted.key(), host.layout().partitions()) != shard.partition) {
      return "That is no key of the view in partition " + shard.partition + ".";
    }
    String keyFault = shard.plan().possibleKeys.faultOf(wanted.key().values());
    if (keyFault != null) {
      return keyFault;
    } else if (shard.plan().hasSubqueries) {
      return (shard.plan().live.newest().subqueries().isEmpty()
              ? "The view %s had an EXISTS in an earlier HAVING. To read it fresh, drop it and create it again."
              : "The view %s has an EXISTS, whose signals may still come. It can't be read fresh.")
          .formatted(view.name());
    } else if (event == null) {
      return null;
    }
    Stamp stamp = event.stamp();
    long sentMicros = event.sent() != null ? event.sent() : nowMicros;
    // Owners forget ids, so they could not tell whether they have an older one.
    if (Math.min(sentMicros, stamp == null ? nowMicros : stamp.earliest())
        < nowMicros - settings.horizonMicros()) {
      return "The event in hand is over a horizon (%s) old. Read without it."
          .formatted(Micros.format(settings.horizonMicros()));
    }
    return stamp != null && stamp.earliest() > nowMicros + settings.maxUncertaintyMicros()
        ? "The stamp of the event in hand is in the future."
        : null;
  }

  private static void failAll(Batch batch, Answer why) {
    batch.parts().forEach(one -> one.part().fail(why));
  }

  private void enqueue(String token, Batch batch) {
    if (fetched.isEmpty()) {
      host.loop().execute(this::countFetched);
    }
    fetched.computeIfAbsent(token, unused -> new ArrayList<>()).add(batch);
    hold(token, batch.tails().sizeBytes());
  }

  private void hold(String token, long bytes) {
    if (bytes != 0) {
      heldBytes.merge(token, bytes, (held, more) -> held + more == 0 ? null : held + more);
      context.memory.charge(bytes);
    }
  }

  private void countFetched() {
    long now = clockMicros.getAsLong();
    fetched.forEach(
        (token, batches) ->
            context.jobs.<List<Runnable>>run(
                ViewJobs.Line.READ_FRESH,
                token,
                () -> {
                  List<Runnable> outcomes = new ArrayList<>();
                  for (Batch batch : batches) {
                    outcomes.add(countOrFail(batch, now));
                  }
                  return outcomes;
                },
                outcomes -> {
                  batches.forEach(batch -> hold(token, -batch.tails().sizeBytes()));
                  outcomes.forEach(Runnable::run);
                },
                error -> {
                  batches.forEach(batch -> hold(token, -batch.tails().sizeBytes()));
                  batches.forEach(batch -> failToRead(batch, error));
                }));
    fetched.clear();
  }

  /** Runs in a job. Returns what is to be done on the loop. */
  private Runnable countOrFail(Batch batch, long nowMicros) throws IOException {
    try {
      return count(batch, nowMicros);
    } catch (DamagedException damage) {
      return () -> {
        batch.shard().readFailed(damage);
        failToRead(batch, damage);
      };
    } catch (RuntimeException | StackOverflowError bug) {
      ContainedFailure failure = ContainedFailure.report(host, "A fresh read", bug);
      return () -> failToRead(batch, failure);
    }
  }

  private static void failToRead(Batch batch, Exception error) {
    failAll(batch, new Answer.Unavailable(ContainedFailure.describe(error)));
  }

  private Runnable count(Batch batch, long nowMicros) throws IOException {
    if (nowMicros == Micros.BEGINNING) {
      return () -> failAll(batch, TIME_UNKNOWN);
    }
    Optional<FreshCount> count =
        FreshCount.of(context, batch.shard().store(), batch.tails(), batch.kept(), nowMicros);
    if (count.isEmpty()) {
      return () -> batch.parts().forEach(one -> fetchAgain(one.part()));
    }
    List<Placed> parts = new ArrayList<>();
    List<Placed> withdrawn = new ArrayList<>();
    batch.parts().forEach(one -> (one.part().pending().isOver ? withdrawn : parts).add(one));
    parts.sort(Comparator.comparingInt(Placed::hash));
    List<Optional<ViewResult>> results = new ArrayList<>(parts.size());
    for (Placed one : parts) {
      results.add(count.get().result(one.part().wanted(), one.place()));
    }
    return () -> {
      withdrawn.forEach(one -> one.part().pending().countDown());
      long frontier = batch.tails().frontier();
      for (int i = 0; i < parts.size(); i++) {
        Part part = parts.get(i).part();
        results
            .get(i)
            .ifPresentOrElse(
                result -> part.succeed(withClaim(result, batch.shard(), frontier)),
                () -> part.fail(TOO_LARGE));
      }
    };
  }

  private FreshResult withClaim(ViewResult result, ViewShard shard, long frontier) {
    long lostFrom = context.lostFromMicros(shard.plan(), shard.partition, result.endMicros());
    return new FreshResult(result, Math.max(0, Math.min(frontier, lostFrom)));
  }

  private void fetchAgain(Part part) {
    if (part.fetches() + 1 < MOST_FETCHES) {
      gather(new Part(part.pending(), part.index(), part.fetches() + 1));
    } else {
      part.fail(CATCHING_UP);
    }
  }
}
