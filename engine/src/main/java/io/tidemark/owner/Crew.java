package io.tidemark.owner;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.owner.answers.Question;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.ledger.Station;
import io.tidemark.owner.ledger.Usage;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.FeedSink;
import io.tidemark.route.Feeds;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A shard for each of a node's partitions, and the feeds that they share. Used on the node's loop.
 */
final class Crew implements FeedSink {
  /** Deliveries are passed on together, since waking a thread costs as much as dozens of events. */
  private static final long GATHER_MICROS = 20 * Micros.MILLI;

  /** What differs between the exact shards and a preview. */
  interface Policy {
    void open(Shard shard, int partition);

    /** What the shards are told when the feeds' frontier is {@code fed}. */
    long frontier(long fed);

    long lead(Crew crew);

    void damaged(int partition, DamagedException damage);
  }

  private final Host host;
  private final List<Station> stations;
  private final Feeds.Opener opener;
  private final Policy policy;
  private final int first;
  private final List<Shard> shards = new ArrayList<>();
  private final List<List<Shard.Run>> gathered = new ArrayList<>();
  private final Shard.Report[] reports;
  private Feeds feeds;
  private int opened;
  private long from = Micros.NEVER;
  private long frontier = Micros.BEGINNING;
  private long passedOnAt;
  private boolean timerSet;

  /** Shards count this down themselves: a message would wake the node's loop. */
  private final AtomicLong untakenBytes = new AtomicLong();

  private boolean closed;

  Crew(Host host, List<Station> stations, Feeds.Opener opener, Policy policy) {
    this.host = host;
    this.stations = stations;
    this.opener = opener;
    this.policy = policy;
    this.first = host.layout().ownedBy(host.self()).first();
    this.reports = new Shard.Report[stations.size()];
    this.passedOnAt = host.loop().now() - GATHER_MICROS;
    Arrays.fill(
        reports,
        new Shard.Report(
            Usage.NONE, 0, Micros.BEGINNING, Micros.BEGINNING, Micros.BEGINNING, Micros.BEGINNING));
  }

  /** Opens the shards, and once they all know where they stand, the feeds. */
  Crew open() {
    for (Station station : stations) {
      Shard shard = new Shard(station, new Reports(), host.random().nextLong());
      shards.add(shard);
      gathered.add(new ArrayList<>());
      station.loop.execute(() -> policy.open(shard, station.partition));
    }
    if (stations.isEmpty()) {
      onLoop(() -> feeds = opener.open(PartitionSet.NONE, Micros.BEGINNING, this));
    }
    return this;
  }

  @Override
  public void events(int partition, byte[] bytes, int offset, int length) {
    int index = partition - first;
    if (index >= 0 && index < shards.size()) {
      gathered.get(index).add(new Shard.Run(bytes, offset, length));
      untakenBytes.addAndGet(length);
    }
  }

  @Override
  public void frontier(long fed) {
    Settings settings = host.layout().settings();
    boolean endsWindow = settings.endsWindow(frontier, fed);
    if (endsWindow) {
      host.reached(Milestone.FED, settings.windowOf(fed));
    }
    frontier = Math.max(frontier, fed);
    long early = passedOnAt + GATHER_MICROS - host.loop().now();
    // What is gathered just before a window ends would be computed while its finals wait.
    if (endsWindow
        || settings.endsWindow(fed, fed + 2 * GATHER_MICROS) && stations.size() > 1
        || early <= 0) {
      passOn();
    } else if (!timerSet) {
      timerSet = true;
      host.loop()
          .schedule(
              early,
              () -> {
                timerSet = false;
                passOn();
              });
    }
  }

  private void passOn() {
    passedOnAt = host.loop().now();
    for (int index = 0; index < shards.size(); index++) {
      passOn(index);
    }
  }

  private void passOn(int index) {
    long told = policy.frontier(frontier);
    Usage usage = usage();
    List<Shard.Run> runs = gathered.set(index, new ArrayList<>());
    Shard shard = shards.get(index);
    stations.get(index).loop.execute(() -> shard.deliver(runs, told, usage));
  }

  @Override
  public void removedBefore(long time) {
    passOn();
    tellAll(shard -> shard.missesEventsBefore(time));
  }

  @Override
  public long backlogBytes() {
    long bytes = untakenBytes.get();
    for (Shard.Report report : reports) {
      bytes += report.owedBytes();
    }
    return bytes;
  }

  @Override
  public long workedBefore() {
    return Arrays.stream(reports).mapToLong(Shard.Report::workedBefore).min().orElse(frontier);
  }

  @Override
  public long lead() {
    return policy.lead(this);
  }

  @Override
  public long storedBefore() {
    return Arrays.stream(reports).mapToLong(Shard.Report::syncedBefore).min().orElse(frontier);
  }

  Cancellable ask(Query query, long waitMicros, boolean current, Consumer<Answer> reply) {
    int index = query.partition() - first;
    Shard shard = shards.get(index);
    Loop loop = stations.get(index).loop;
    Question question =
        new Question(
            query, waitMicros, current, answer -> host.loop().execute(() -> reply.accept(answer)));
    if (!gathered.get(index).isEmpty()) {
      passOn(index);
    }
    loop.execute(() -> shard.ask(question));
    return () -> loop.execute(question::end);
  }

  void tellAll(Consumer<Shard> message) {
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      stations.get(i).loop.execute(() -> message.accept(shard));
    }
  }

  Usage usage() {
    Usage usage = Usage.NONE;
    for (Shard.Report report : reports) {
      usage = usage.plus(report.usage());
    }
    return usage;
  }

  /** Null until all shards are open. */
  Feeds feeds() {
    return feeds;
  }

  long frontier() {
    return frontier;
  }

  boolean caughtUp() {
    return feeds != null && feeds.caughtUp();
  }

  void close() {
    closed = true;
    if (feeds != null) {
      feeds.close();
    }
    tellAll(Shard::close);
  }

  private void onLoop(Runnable task) {
    host.loop()
        .execute(
            () -> {
              if (!closed) {
                task.run();
              }
            });
  }

  /** Brings what the shards say over to the node's loop. */
  private final class Reports implements Shard.Listener {
    @Override
    public void opened(int partition, long shardFrom) {
      onLoop(
          () -> {
            from = Math.min(from, shardFrom);
            if (++opened == shards.size()) {
              frontier = from;
              feeds =
                  opener.open(
                      PartitionSet.of(stations.stream().mapToInt(station -> station.partition)),
                      from,
                      Crew.this);
            }
          });
    }

    @Override
    public void took(long bytes) {
      untakenBytes.addAndGet(-bytes);
    }

    @Override
    public void reported(int partition, Shard.Report report) {
      onLoop(() -> reports[partition - first] = report);
    }

    @Override
    public void damaged(int partition, DamagedException damage) {
      onLoop(() -> policy.damaged(partition, damage));
    }
  }
}
