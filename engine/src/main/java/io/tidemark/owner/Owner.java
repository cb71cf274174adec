package io.tidemark.owner;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Partitions;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.ledger.Station;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.Feeds;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the partitions that this node owns from its feeds, and answers queries about them. It
 * lives on the node's loop, and each partition's {@link Shard} on a loop of its own.
 */
public final class Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Owner.class);
  private static final long SHORT_LEAD_MICROS = 2 * Micros.SECOND;
  private static final long SPARE_LEAD_MICROS = 10 * Micros.SECOND;

  private final Host host;
  private final Settings settings;
  private final Clock clock;
  private final Feeds.Opener opener;
  private final Partitions partitions;
  private final List<Station> stations = new ArrayList<>();
  private Crew exact;
  private Preview preview;
  private long frontierLastSecond = Micros.BEGINNING;
  private boolean stoodStill = true;

  private Owner(Host host, Clock clock, Feeds.Opener opener) {
    this.host = host;
    this.settings = host.layout().settings();
    this.clock = clock;
    this.opener = opener;
    this.partitions = host.layout().ownedBy(host.self());
    for (int i = 0; i < partitions.size(); i++) {
      stations.add(new Station(host, partitions.first() + i, host.ownerLoop(i)));
    }
  }

  /** Returns at once. The feeds are opened in a later turn, when the archive has been read. */
  public static Owner open(Host host, Clock clock, Feeds.Opener opener) {
    Owner owner = new Owner(host, clock, opener);
    owner.startExact(-1, Micros.NEVER);
    host.loop().every(Micros.SECOND, owner::everySecond);
    return owner;
  }

  /** Calls {@code reply} once, in a later turn of the node's loop, unless it is cancelled first. */
  public Cancellable ask(Query query, long waitMicros, Consumer<Answer> reply) {
    Call call = new Call(reply);
    if (!partitions.contains(query.partition())) {
      host.loop()
          .execute(
              () ->
                  call.reply(
                      new Answer.Invalid(
                          "This node does not compute partition "
                              + query.partition()
                              + ". Ask one of its owners.")));
    } else if (query instanceof Query.Changes && isPreviewing()) {
      call.asked = preview.crew().ask(query, waitMicros, true, call::reply);
    } else {
      call.asked = exact.ask(query, waitMicros, caughtUp(), answer -> improve(call, query, answer));
    }
    return call;
  }

  private void improve(Call call, Query query, Answer answer) {
    if (isPreviewing() && preview.improvesOn(query, answer)) {
      call.asked = preview.crew().ask(query, 0, true, call::reply);
    } else {
      call.reply(answer);
    }
  }

  /** The feeds as they are now; a rebuild replaces them, so ask again each time. */
  public Feeds feeds() {
    return exact.feeds() == null ? Unopened.FEEDS : exact.feeds();
  }

  public boolean caughtUp() {
    return exact.caughtUp() || isPreviewing();
  }

  /** Stops serving earlier windows, and frees the disk of those that nothing needs any more. */
  public void removeBefore(long time) {
    exact.tellAll(shard -> shard.removeBefore(time));
  }

  private boolean isPreviewing() {
    return preview != null && preview.crew().caughtUp();
  }

  private void startExact(int damagedPartition, long damagedFrom) {
    exact = new Crew(host, stations, opener, new Exact(damagedPartition, damagedFrom)).open();
  }

  private void everySecond() {
    long frontier = exact.frontier();
    boolean heldBack = frontier + exact.lead() < clock.passed() - settings.grace();
    stoodStill = frontier == frontierLastSecond;
    boolean stuck = stoodStill && frontier > Micros.BEGINNING;
    frontierLastSecond = frontier;
    if (preview == null && heldBack && stuck && !stations.isEmpty() && isShortOfRoom(exact)) {
      LOG.warn(
          "Finals are stuck at {} and memory is short. Newer events wait in the lanes, and give provisional results only.",
          frontier);
      preview = new Preview(host, clock, stations, opener);
    } else if (preview != null
        && frontier + SHORT_LEAD_MICROS >= clock.passed() - settings.grace()) {
      preview.crew().close();
      preview = null;
    }
  }

  private boolean isShortOfRoom(Crew crew) {
    return crew.usage().unfinished() > host.memoryBudget() / 4;
  }

  private final class Exact implements Crew.Policy {
    private final int damagedPartition;
    private final long damagedFrom;

    Exact(int damagedPartition, long damagedFrom) {
      this.damagedPartition = damagedPartition;
      this.damagedFrom = damagedFrom;
    }

    @Override
    public void open(Shard shard, int partition) {
      shard.openExact(
          partition == damagedPartition ? damagedFrom : Micros.NEVER,
          host.memoryBudget() / 2 / stations.size());
    }

    @Override
    public long frontier(long fed) {
      return fed;
    }

    /**
     * While one lane is stuck and there is room, the others may run up to the present. Then their
     * backlog waits on disk. A catch-up keeps them in step: what a long lead has let out can't be
     * called back, and arrives whether there is room or not.
     */
    @Override
    public long lead(Crew crew) {
      if (isShortOfRoom(crew)) {
        return SHORT_LEAD_MICROS;
      } else if (preview != null) {
        return SPARE_LEAD_MICROS;
      }
      long toPresent = stoodStill ? clock.passed() - crew.frontier() : 0;
      return Math.max(settings.horizon(), toPresent) + SPARE_LEAD_MICROS;
    }

    @Override
    public void damaged(int partition, DamagedException damage) {
      LOG.error("{} It will be computed again from the lanes.", damage.getMessage());
      host.counters().add(Counter.ARCHIVE_REBUILDS, 1);
      exact.close();
      startExact(partition, damage.window());
    }
  }

  private static final class Call implements Cancellable {
    private final Consumer<Answer> reply;
    private Cancellable asked = Cancellable.NOTHING;
    private boolean over;

    Call(Consumer<Answer> reply) {
      this.reply = reply;
    }

    void reply(Answer answer) {
      if (!over) {
        over = true;
        reply.accept(answer);
      }
    }

    @Override
    public void cancel() {
      if (!over) {
        over = true;
        asked.cancel();
      }
    }
  }
}
