package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.membership.LostStatements;
import io.tidemark.owner.Owner;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the cluster's views for the partitions that this node computes, and answers queries
 * about them. While there is no view it has no timer, thread, file or memory. Use it on the node's
 * loop.
 */
public final class ViewOwner {
  /**
   * How views stand on this node.
   *
   * @param lagMicros by name, how far the slowest share here of each view is behind the frontier
   * @param failures for each view that has failed here, why
   */
  public record Load(Map<String, Long> lagMicros, long diskBytes, List<String> failures) {}

  /**
   * What fresh reads must know of the present.
   *
   * @param nowMicros is {@link Micros#BEGINNING} while the node does not know the time
   * @param isCutOff for a read of a partition that begins now: whether results with some frontier
   *     may lack events that were saved out of reach
   */
  public record Present(LongSupplier nowMicros, IntFunction<LongPredicate> isCutOff) {}

  /** All that exists only while there are views. */
  private record Running(
      ViewContext context,
      PartialSource source,
      StepSource steps,
      ViewShards shards,
      ViewAnswers answers,
      TailSource tails,
      FreshAnswers fresh,
      List<Cancellable> timers) {}

  private final Host host;
  private final Owner owner;
  private final LostStatements lostStatements;
  private final LongSupplier knownBeforeMicros;
  private final Present present;
  private final ViewPlans plans;
  private @Nullable Running running;

  /** An ended view may be wanted here though this node computes none. */
  private long askedAtMicros = Long.MIN_VALUE;

  /** The host's layout has every change from before {@code knownBeforeMicros}. */
  public ViewOwner(
      Host host,
      Owner owner,
      LostStatements lostStatements,
      LongSupplier knownBeforeMicros,
      Present present) {
    this.present = present;
    this.lostStatements = lostStatements;
    this.host = host;
    this.owner = owner;
    this.knownBeforeMicros = knownBeforeMicros;
    this.plans = new ViewPlans(host);
    followSchema();
  }

  /** Must be called whenever the host has adopted a layout, before it counts as known. */
  public void followSchema() {
    if (plans.followSchema()) {
      arrange();
    }
  }

  private Running start() {
    ViewContext context =
        new ViewContext(host, knownBeforeMicros, owner::computing, owner::incomplete);
    ViewShards shards = new ViewShards(context);
    Settings settings = host.layout().settings();
    return new Running(
        context,
        new PartialSource(context, owner),
        new StepSource(context),
        shards,
        new ViewAnswers(context, shards, lostStatements, this::forReader),
        new TailSource(context, owner, present.isCutOff()),
        new FreshAnswers(context, shards, plans, present.nowMicros()),
        List.of(
            host.loop().every(settings.paced(Timing.HEARTBEAT_MICROS), shards::goOn),
            host.loop().every(settings.paced(Timing.RETRY_MICROS), this::arrange)));
  }

  private void arrange() {
    long now = host.loop().nowMicros();
    plans.forgetUnread(knownBeforeMicros.getAsLong());
    boolean isNeeded =
        !plans.computed().isEmpty()
            || askedAtMicros > now - Timing.GIVE_UP_MICROS
            || (running != null && !running.source().isIdle());
    if (running == null && isNeeded) {
      running = start();
    }
    if (running != null) {
      running.context().forgetOwners();
      running.context().noteFrontier();
      running.tails().tidy();
      running.fresh().tidy();
      running.source().tidy();
      running.shards().arrange(plans.computed(), owner.partitions(), owner.caughtUpPartitions());
    }
    if (running != null && !isNeeded) {
      running.timers().forEach(Cancellable::cancel);
      running.context().memory.close();
      running = null;
    }
  }

  private Running forAsker() {
    askedAtMicros = host.loop().nowMicros();
    if (running == null) {
      arrange();
    }
    return requireNonNull(running);
  }

  /** A reader that is still waiting keeps an ended view computed. */
  private @Nullable ViewPlan forReader(long id) {
    askedAtMicros = host.loop().nowMicros();
    ViewPlan plan = plans.find(id);
    if (plan != null && plans.noteReader(plan)) {
      arrange();
    }
    return plan;
  }

  /** As {@link Owner#ask}. */
  public Cancellable ask(
      Query.OfView query, String token, long waitMicros, Consumer<Answer> reply) {
    ViewPlan plan = plans.find(query.view());
    Answer known =
        plan == null
            ? whyUnknown(query)
            : query instanceof Query.KeyOfView one && one.endMicros() == Query.KeyOfView.CLOSING
                ? closingAlert(plan, one)
                : objection(plan, query);
    return known != null
        ? host.loop().schedule(0, () -> reply.accept(known))
        : forAsker().answers().ask(query, token, waitMicros, reply);
  }

  /** Its window is empty, so the schema alone tells its values. */
  private Answer closingAlert(ViewPlan closer, Query.KeyOfView query) {
    ViewPlan cleared = closer.cleared == null ? null : plans.find(closer.cleared.view().id());
    if (cleared == null) {
      return notHeardOf("that view's closing", query);
    }
    ViewResult alert =
        cleared.closingAs().closingAlert(query.key(), requireNonNull(cleared.heir).endMicros());
    return new Answer.ViewResults(Status.FINAL, List.of(alert), AlertPosition.behind(alert), 0);
  }

  /** The same for a fresh read, which waits for nothing. */
  public Cancellable ask(Query.FreshKeys query, String token, Consumer<Answer> reply) {
    return forAsker().fresh().ask(query, token, reply);
  }

  static boolean hasPassed(long view, Schema schema, long knownBeforeMicros) {
    return view <= schema.lastViewId() || view < knownBeforeMicros;
  }

  private Answer whyUnknown(Query.OfView query) {
    return hasPassed(query.view(), host.layout().schema(), knownBeforeMicros.getAsLong())
        ? AlertSubscription.OVER
        : notHeardOf("that view", query);
  }

  private Answer notHeardOf(String what, Query.OfView query) {
    return new Answer.Missing(
        "This node has not heard of " + what + " yet.",
        Micros.BEGINNING,
        Micros.BEGINNING,
        owner.computing(query.partition()));
  }

  private @Nullable Answer objection(ViewPlan plan, Query.OfView query) {
    if (plan.isOverFor(query)) {
      return AlertSubscription.OVER;
    }
    ViewOutline view = plan.outline;
    int partitions = host.layout().partitions();
    long end;
    String fault = query instanceof Query.Alerts ? null : view.whyNoKeys();
    if (fault != null) {
      return new Answer.Invalid(fault);
    } else if (query instanceof Query.KeyOfView one) {
      if (!view.fits(one.key()) || view.partitionOf(one.key(), partitions) != one.partition()) {
        return new Answer.Invalid(
            "That is no key of the view in partition " + one.partition() + ".");
      }
      fault = plan.possibleKeys.faultOf(one.key().values());
      if (fault != null) {
        return new Answer.Invalid(fault);
      }
      end = one.endMicros() == Query.KeyOfView.NEWEST ? view.firstEndMicros() : one.endMicros();
    } else if (Arrays.binarySearch(view.partitions(partitions), query.partition()) < 0) {
      return new Answer.Invalid("The view has no keys in partition " + query.partition() + ".");
    } else if (query instanceof Query.Raised raised) {
      if (raised.limit() < 1 || raised.limit() > Query.Raised.MAX_KEYS) {
        return new Answer.Invalid("A page has from 1 to " + Query.Raised.MAX_KEYS + " keys.");
      }
      end = raised.from().endMicros();
    } else {
      end = ((Query.Alerts) query).from().endMicros();
      if (view.endFrom(end) < Micros.NEVER) {
        return null;
      }
    }
    if (plan.windows.has(end)) {
      return null;
    }
    long nowMicros = present.nowMicros().getAsLong();
    boolean mayBeCutThere =
        plan.settings.windowOf(end) == end
            && end > Math.max(view.fromMicros(), knownBeforeMicros.getAsLong())
            && (end <= nowMicros || nowMicros == Micros.BEGINNING);
    return mayBeCutThere
        ? notHeardOf("a window that ends then", query)
        : new Answer.Invalid(
            "No window of the view ends at %d. One ends every %d microseconds, from %d on."
                .formatted(end, view.stepMicros(), view.firstEndMicros()));
  }

  /** Takes a message of {@link MessageTopic#VIEWS}, after its topic byte. */
  public void receive(int from, WireReader in) {
    int type = in.below(TailMessages.REPLY + 1);
    boolean isAsk = type == Exchange.ASK || type == StepMessages.ASK;
    Running running =
        isAsk && !host.layout().schema().ended().isEmpty() ? forAsker() : this.running;
    if (running == null) {
      return;
    }
    switch (type) {
      case Exchange.ASK -> {
        Exchange.Ask ask = Exchange.Ask.read(in, host.layout().partitions());
        running.source().serve(from, ask, plans.find(ask.view()));
      }
      case Exchange.REPLY -> running.shards().take(from, Exchange.Reply.read(in));
      case StepMessages.ASK -> {
        StepMessages.Ask ask = StepMessages.Ask.read(in, host.layout().partitions());
        ViewPlan plan = plans.computed().get(ask.view());
        ViewShard shard = plan == null ? null : running.shards().live(plan, ask.partition());
        running.steps().serve(from, ask, shard);
      }
      case TailMessages.ASK ->
          running
              .tails()
              .serve(from, TailMessages.readAsk(in, host.layout().partitions()), plans.computed());
      case TailMessages.REPLY -> running.fresh().take(from, TailMessages.readReply(in));
      default -> running.shards().take(from, StepMessages.Reply.read(in));
    }
  }

  /** Takes the hint that a peer's process has probably ended. */
  public void connectionLost(int peer) {
    if (running != null) {
      running.shards().stopWaitingFor(peer);
    }
  }

  /**
   * Where {@code keep} may end history instead, so that views have results for as long as totals. A
   * view's newest window stays even if it is older, since a statement may make it the last, whose
   * raised keys are then needed.
   */
  public long neededFromMicros(long timeMicros) {
    long marginMicros = host.layout().settings().recomputeMicros();
    // A view reads nothing from more than a round and a stamp's width before it began.
    long beganByMicros = timeMicros + 2 * marginMicros + Micros.SECOND;
    return plans
        .neededFrom(timeMicros, beganByMicros)
        .mapToLong(
            plan -> {
              long newestEnd =
                  Math.min(
                      plan.startOf(plan.stepOf(knownBeforeMicros.getAsLong())),
                      plan.lastEdgeMicros);
              return plan.neededFromMicros(Math.min(timeMicros + marginMicros, newestEnd))
                  - marginMicros;
            })
        .reduce(timeMicros, Math::min);
  }

  public Load load() {
    Map<String, Long> lags = new TreeMap<>();
    List<String> failures = new ArrayList<>();
    if (running != null) {
      for (ViewShard shard : running.shards().allLive()) {
        long due =
            Math.min(knownBeforeMicros.getAsLong(), shard.plan().stopMicros())
                - shard.plan().roundEnd(shard.storedBeforeMicros());
        lags.merge(shard.plan().outline.name(), Math.max(0, due), Math::max);
      }
      ViewFailures failed = running.context().failures;
      for (ViewPlan plan : plans.computed().values()) {
        running
            .shards()
            .room
            .stoppedForMicros(plan.outline.id())
            .ifPresent(micros -> lags.put(plan.outline.name(), micros));
        Optional.ofNullable(plan.whyUnusable())
            .or(() -> failed.why(plan.outline.id()))
            .ifPresent(failures::add);
      }
    }
    return new Load(lags, running == null ? 0 : running.context().scratch.heldBytes(), failures);
  }
}
