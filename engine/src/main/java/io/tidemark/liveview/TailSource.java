package io.tidemark.liveview;

import io.tidemark.event.Event;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.Owner;
import io.tidemark.owner.answers.OpenEvents;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.KnownCopies;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;

/**
 * Gives the {@linkplain TailIndex tails} in this node's partitions to the {@link TailFetcher}s that
 * ask, its own too. A partition has one job at a time, for all who wait by then. It holds nothing
 * while nobody asks. Used on the node's loop.
 */
final class TailSource {
  private record Asked(int node, ViewPlan plan, TailMessages.Want want) {}

  private final ViewContext context;
  private final Host host;
  private final Owner owner;
  private final IntFunction<LongPredicate> isCutOff;
  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private long waitingBytes;

  /** {@code isCutOff} is as in {@link ViewOwner.Present}. */
  TailSource(ViewContext context, Owner owner, IntFunction<LongPredicate> isCutOff) {
    this.context = context;
    this.host = context.host;
    this.owner = owner;
    this.isCutOff = isCutOff;
  }

  /** {@code plans} gives this node's, by their ids. */
  void serve(int node, List<TailMessages.Want> wants, Map<Long, ViewPlan> plans) {
    List<TailMessages.Outcome> refused = new ArrayList<>();
    for (TailMessages.Want want : wants) {
      ViewPlan plan = plans.get(want.view());
      if (plan == null || plan.variant() != want.variant()) {
        refused.add(want.refused("It has another version of the view."));
      } else if (context.steadyFrontierMicros() - want.fromMicros()
          > plan.settings.paced(Timing.GIVE_UP_MICROS)
              + 2 * plan.roundMicros()
              + plan.settings.maxUncertaintyMicros()
              + plan.settings.withinMicros()) {
        refused.add(want.refused("The owner that asks is far behind."));
      } else if (waitingBytes > 4 * context.memory.tailBytes()) {
        refused.add(want.refused("It has too many fresh reads to answer."));
      } else {
        waitingBytes += want.memoryBytes();
        partitions
            .computeIfAbsent(want.partition(), Partition::new)
            .waiting
            .add(new Asked(node, plan, want));
      }
    }
    partitions.values().forEach(Partition::begin);
    if (!refused.isEmpty()) {
      host.network().send(node, TailMessages.reply(refused));
    }
  }

  /** Frees what nobody has lately asked for. */
  void tidy() {
    long now = host.loop().nowMicros();
    for (Partition one : List.copyOf(partitions.values())) {
      if (!one.isBusy && now - one.beganAtMicros > TailIndex.UNASKED_MICROS) {
        one.index.close();
        partitions.remove(one.number);
      }
    }
  }

  /**
   * Whether the partition's pages count the event, or have settled that no copy of it does. A copy
   * that waits for its verdict is in no tail yet.
   */
  private static boolean hasCome(KnownCopies copies, Archive archive, long frontier)
      throws DamagedException {
    return copies.size() > 0
        && copies.read(archive).stream()
            .anyMatch(copy -> copy.counts() || copy.earliest() < frontier);
  }

  private final class Partition {
    final int number;
    final List<Asked> waiting = new ArrayList<>();
    TailIndex index = new TailIndex(context);
    boolean isBusy;
    long beganAtMicros;

    Partition(int number) {
      this.number = number;
    }

    void begin() {
      if (isBusy || waiting.isEmpty()) {
        return;
      }
      List<Asked> batch = List.copyOf(waiting);
      waiting.clear();
      isBusy = true;
      long now = host.loop().nowMicros();
      beganAtMicros = now;
      TailIndex used = index;
      List<Event> inHand = new ArrayList<>();
      long fromMicros = Micros.NEVER;
      for (Asked one : batch) {
        inHand.addAll(one.want().inHand());
        fromMicros = Math.min(fromMicros, one.want().fromMicros());
      }
      boolean lacksALane = fromMicros < owner.lacksALaneBeforeMicros(number);
      LongPredicate mayHideEvents = isCutOff.apply(number).or(frontier -> lacksALane);
      owner.read(
          number,
          new OpenEvents.Request<List<TailMessages.Outcome>>(
              fromMicros,
              inHand,
              (archive, moment) ->
                  find(used.new Search(archive, moment, now), archive, moment, batch),
              outcomes -> end(batch, outcomes, mayHideEvents),
              why -> {
                // Its job may have stopped halfway, or may still be running.
                index.close();
                index = new TailIndex(context);
                end(
                    batch,
                    batch.stream().map(one -> one.want().refused(why)).toList(),
                    mayHideEvents);
              }));
    }

    private void end(
        List<Asked> batch, List<TailMessages.Outcome> outcomes, LongPredicate mayHideEvents) {
      isBusy = false;
      begin();
      boolean mayLackEvents =
          outcomes.stream()
              .filter(outcome -> outcome.refusal() == null)
              .limit(1)
              .anyMatch(outcome -> mayHideEvents.test(outcome.frontier()));
      Map<Integer, List<TailMessages.Outcome>> byNode = new TreeMap<>();
      for (int i = 0; i < batch.size(); i++) {
        Asked one = batch.get(i);
        TailMessages.Outcome outcome = outcomes.get(i);
        waitingBytes -= one.want().memoryBytes();
        if (mayLackEvents && !one.want().allowsStale()) {
          outcome = one.want().refused("Some lanes may be saving events out of its reach.");
        } else if (host.network().backlogBytes(one.node()) > host.busyLinkBytes() / 2) {
          // Lanes and feeds share the link, and must find room in it.
          outcome = one.want().refused("The link from it is busy.");
        }
        byNode.computeIfAbsent(one.node(), unused -> new ArrayList<>()).add(outcome);
      }
      byNode.forEach((node, own) -> host.network().send(node, TailMessages.reply(own)));
    }
  }

  private static List<TailMessages.Outcome> find(
      TailIndex.Search search, Archive archive, OpenEvents.Moment moment, List<Asked> batch)
      throws DamagedException {
    List<TailMessages.Outcome> outcomes = new ArrayList<>(batch.size());
    Iterator<KnownCopies> copies = moment.copies().iterator();
    for (Asked one : batch) {
      TailMessages.Want want = one.want();
      List<Boolean> haveCome = new ArrayList<>(want.inHand().size());
      while (haveCome.size() < want.inHand().size()) {
        haveCome.add(hasCome(copies.next(), archive, moment.frontier()));
      }
      // The asker may have stored events from another owner, which this one would deny.
      // But a new view starts with none, and ahead of any frontier that is held back.
      long startMicros = one.plan().neededFromMicros(one.plan().outline.firstEndMicros());
      outcomes.add(
          Math.max(moment.frontier(), startMicros) < want.fromMicros()
              ? want.refused("It is behind the owner that asks.")
              : new TailMessages.Outcome(
                  want.fetch(),
                  want.partition(),
                  null,
                  moment.frontier(),
                  search.tails(one.plan(), want.fromMicros(), want.keys()),
                  haveCome));
    }
    search.finish();
    return outcomes;
  }
}
