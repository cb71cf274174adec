package io.tidemark.owner;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.history.History;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.owner.SnapshotMessages.ChunkCredit;
import io.tidemark.owner.SnapshotMessages.ChunkReply;
import io.tidemark.owner.SnapshotMessages.ChunkRequest;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.DigestRequest;
import io.tidemark.owner.SnapshotMessages.SeamReply;
import io.tidemark.owner.SnapshotMessages.SeamRequest;
import io.tidemark.owner.answers.FinalEvents;
import io.tidemark.owner.answers.OpenEvents;
import io.tidemark.owner.answers.PendingQueries;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.Feeds;
import io.tidemark.route.FrontierFeed;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the partitions that this node owns or stands in for, and answers queries about them. It
 * lives on the node's loop, and each partition's {@link Shard} on a loop of its own.
 *
 * <p>Any node gets the same results from the lanes, so nodes need not agree on who computes what.
 * This one starts on a partition when it finds itself among those that should compute it. It stops
 * once all who should have caught up.
 */
public final class Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Owner.class);

  private final Host host;
  private final Settings settings;
  private final Clock clock;
  private final AcceptedLosses losses;
  private final FailureDetector failureDetector;
  private final OtherOwners others;
  private final Archives archives;
  private final SnapshotSource snapshotSource;
  private final Salvage salvage;
  private final PartitionGroup.Context context;
  private final List<PartitionGroup> groups = new ArrayList<>();

  /** By partition. */
  private final List<Ownership> ownerships;

  /** Stands in for the groups' feeds on a node that computes nothing. */
  private final FrontierFeed frontierFeed;

  /** Whether the frontier feed goes on from a group that did not keep the node from being ready. */
  private boolean wasReady;

  private boolean hasGivenFinals;
  private boolean frozen;
  private boolean waitsForRoom;

  /** The versions that the placement was last worked out from. */
  private int layoutVersion = -1;

  private int detectorVersion = -1;

  /** Returns at once. The feeds are opened in a later turn, when the archives have been read. */
  public Owner(
      Host host,
      Clock clock,
      Feeds.Opener opener,
      FailureDetector failureDetector,
      ClusterProgress progress,
      History history,
      AcceptedLosses losses) {
    this.host = host;
    this.settings = host.layout().settings();
    this.clock = clock;
    this.losses = losses;
    this.failureDetector = failureDetector;
    this.others = new OtherOwners(host, failureDetector);
    this.archives = new Archives(host, opener, failureDetector, history, losses, this::computing);
    this.snapshotSource = new SnapshotSource(host, this::groupOf);
    this.salvage = new Salvage(host, archives, this::groupOf);
    this.frontierFeed = new FrontierFeed(opener);
    this.ownerships =
        IntStream.range(0, host.layout().partitions())
            .mapToObj(partition -> new Ownership(host, others, partition))
            .toList();
    this.context = new PartitionGroup.Context(host, clock, opener, progress, others, losses);
    startPlacedPartitions(true);
    followFrontier();
    host.loop().every(settings.paced(Timing.REFRESH_MICROS / 4), this::tick);
    host.loop().every(Timing.REFRESH_MICROS, this::everySecond);
    host.loop().every(settings.paced(Timing.REFRESH_MICROS), this::announce);
  }

  /** Calls {@code reply} once, in a later turn of the node's loop, unless it is cancelled first. */
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    Call call = new Call(reply);
    Optional<PartitionGroup> found = groupOf(query.partition());
    if (found.isEmpty() || query instanceof Query.Locate) {
      host.loop().execute(() -> call.reply(new Answer.Owners(computing(query.partition()))));
    } else {
      PartitionGroup group = found.get();
      group.heedRemoval();
      var filter = new IncompleteFilter(incomplete().of(query.partition()), settings);
      call.asked =
          group.ask(
              filter.narrow(query),
              token,
              waitMicros,
              answer -> call.reply(filter.label(query, withDirections(query, group, answer))));
    }
    return call;
  }

  /** Reads final events for a view. It calls back in a later turn. */
  public void read(int partition, FinalEvents.Request<?> request) {
    groupOf(partition)
        .filter(group -> !group.onlyListens())
        .ifPresentOrElse(
            group -> group.shard(partition).read(request),
            () -> host.loop().execute(() -> request.declined().accept(PendingQueries.CATCHING_UP)));
  }

  /** Reads the newest events for a fresh read. It calls back in a later turn. */
  public void read(int partition, OpenEvents.Request<?> request) {
    groupOf(partition)
        .ifPresentOrElse(
            group -> group.shard(partition).read(request),
            () -> host.loop().execute(request::decline));
  }

  /** A view waits for a window that this owner lacks. */
  public void demand(int partition, long window) {
    archives.demand(partition, window);
  }

  /** The windows that it calls incomplete. */
  public IncompleteWindows incomplete() {
    return losses.incomplete();
  }

  /**
   * A catch-up beside the node's other work is no fault, so readers must not hold it against it.
   */
  private Answer withDirections(Query query, PartitionGroup group, Answer answer) {
    if (answer instanceof Answer.Missing missing) {
      if (!(query instanceof Query.Digest)) {
        archives.demand(query.partition(), missing.fromMicros());
      }
      return new Answer.Missing(
          missing.detail(),
          missing.fromMicros(),
          missing.untilMicros(),
          computing(query.partition()));
    } else if (answer == PendingQueries.CATCHING_UP
        && (!group.isNeededForReady() || (group.hasGap() && !group.isAwaited()))) {
      return new Answer.Missing(
          PendingQueries.CATCHING_UP.detail(),
          Micros.BEGINNING,
          Micros.BEGINNING,
          computing(query.partition()));
    }
    return answer;
  }

  /** The nodes that compute a partition or are about to, as far as this node knows. */
  public List<Integer> computing(int partition) {
    List<Integer> nodes = new ArrayList<>(others.computing(partition));
    if (groupOf(partition).isPresent() && !nodes.contains(host.self())) {
      nodes.add(host.self());
    }
    return nodes;
  }

  public boolean computes(int partition) {
    return groupOf(partition).isPresent();
  }

  /** The partitions that this node computes now. */
  public PartitionSet partitions() {
    return PartitionSet.of(shards().stream().mapToInt(ShardHandle::partition));
  }

  /** Those of them whose finals it gives, having caught up. */
  public List<Integer> caughtUpPartitions() {
    return groups.stream()
        .filter(PartitionGroup::caughtUp)
        .flatMap(group -> group.partitions().stream())
        .sorted()
        .toList();
  }

  /** How far a partition's windows are counted here: its frontier, unless that work lags. */
  public long workedBeforeMicros(int partition) {
    return groupOf(partition).orElseThrow().shard(partition).workedBeforeMicros();
  }

  /** Takes a message of {@link Topic#ARCHIVE}, after its topic byte. */
  public void receive(int from, WireReader in) {
    ArchiveMessage type = in.oneOf(ArchiveMessage.values());
    int partition = in.below(host.layout().partitions());
    switch (type) {
      case SNAPSHOT_FETCH -> snapshotSource.answer(from, partition, ChunkRequest.read(in));
      case SNAPSHOT_CHECK -> snapshotSource.answer(from, partition, DigestRequest.read(in));
      case SNAPSHOT_CREDIT -> snapshotSource.take(from, partition, ChunkCredit.read(in));
      case SNAPSHOT_ASK_SEAM -> snapshotSource.answer(from, partition, SeamRequest.read(in));
      case SNAPSHOT_SEAM ->
          snapshotFetch(partition).ifPresent(to -> to.take(from, SeamReply.read(in)));
      case SNAPSHOT_CHUNK -> {
        others.hearChunk(from);
        snapshotFetch(partition).ifPresent(to -> to.take(ChunkReply.read(in)));
      }
      case SNAPSHOT_DIGEST ->
          snapshotFetch(partition).ifPresent(to -> to.take(DigestReply.read(in)));
      case ANNOUNCE, STANDING -> {
        others.hear(partition, from, OtherOwners.OwnerStatus.read(in));
        if (type == ArchiveMessage.ANNOUNCE && groupOf(partition).isPresent()) {
          host.network()
              .send(from, standing(partition).writeTo(ArchiveMessage.STANDING.about(partition)));
        }
      }
    }
  }

  /**
   * The open feeds that are furthest on, but for those of a gap that keeps the node from being
   * ready. They are replaced now and then, so ask again each time.
   */
  public Optional<Feeds> feeds() {
    return Stream.concat(
            frontierFeed.feeds().stream(),
            groups.stream()
                .filter(group -> !(group.hasGap() && group.isAwaited()))
                .flatMap(group -> group.feeds().stream()))
        .max(Comparator.comparing(Feeds::frontier));
  }

  /** The feeds of one partition, if this node has all that they have passed. */
  public Optional<Feeds> feeds(int partition) {
    return groupOf(partition).filter(group -> !group.hasGap()).flatMap(PartitionGroup::feeds);
  }

  /** A look-up in the partition that begins now sees all that was saved before this barrier. */
  public long passedBarrier(int partition) {
    return groupOf(partition).map(PartitionGroup::passedBarrier).orElse(0L);
  }

  /** Lets {@link #takenBarrier} reach that barrier. It must be called until it has. */
  public void followBarrier(long barrier) {
    groups.forEach(group -> group.followBarrier(barrier));
  }

  /** Even a read that overtakes waiting events sees all that was saved before this barrier. */
  public long takenBarrier(int partition) {
    return groupOf(partition).map(group -> group.shard(partition).takenBarrier()).orElse(0L);
  }

  /**
   * If no holder has given a partition some lane since it began here, the windows before this may
   * lack that lane's events. Otherwise it is {@link Micros#BEGINNING}.
   */
  public long lacksALaneBeforeMicros(int partition) {
    return groupOf(partition).map(PartitionGroup::lacksALaneBeforeMicros).orElse(Micros.BEGINNING);
  }

  /** Whether it answers. A partition that it has taken on since it started does not count. */
  public boolean caughtUp() {
    return groups.stream().noneMatch(PartitionGroup::isAwaited)
        && (wasReady || frontierFeed.feeds().map(Feeds::caughtUp).orElse(!groups.isEmpty()));
  }

  /** Whether it has also counted the windows that had closed by the time it caught up. */
  public boolean isReady() {
    return caughtUp() && groups.stream().noneMatch(PartitionGroup::owesFinals);
  }

  /** Whether it has been ready since the node started, however far it has fallen behind since. */
  public boolean hasGivenFinals() {
    return hasGivenFinals || isReady();
  }

  /** Whether it is still copying what its own partitions have missed. That always ends. */
  public boolean isCopying() {
    return groups.stream()
        .anyMatch(group -> isOwn(group) && group.hasGap() && group.feeds().isPresent());
  }

  /** In words, the results that this node should have stored and has not. */
  public List<String> missingHistory() {
    return IntStream.range(0, ownerships.size())
        .filter(partition -> owns(partition) || ownerships.get(partition).isPlacedHere())
        .filter(archives::mustHaveAll)
        .mapToObj(this::missingHistory)
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> missingHistory(int partition) {
    Optional<PartitionGroup> group = groupOf(partition).filter(PartitionGroup::caughtUp);
    return group.isPresent()
        ? archives.missing(group.get().shard(partition))
        : Optional.of("Partition " + partition + " is catching up.");
  }

  /** Stops serving earlier windows, and looking for them. It deletes nothing. */
  public void markRemovedBefore(long timeMicros) {
    stopServingBefore(timeMicros);
    archives.markRemovedBefore(timeMicros);
  }

  private void stopServingBefore(long timeMicros) {
    groups.forEach(group -> group.tellAll(shard -> shard.removeBefore(timeMicros)));
  }

  /** Stops serving earlier windows, and frees the disk of those that nothing needs any more. */
  public void removeBefore(long timeMicros) {
    stopServingBefore(timeMicros);
    archives.removeBefore(timeMicros);
  }

  /**
   * Closes all feeds for good, and takes no more snapshots. The shards keep the events that they
   * have, and answer from those.
   */
  public void freeze() {
    if (!frozen) {
      frozen = true;
      frontierFeed.close();
      archives.stopRecomputing();
      groups.forEach(PartitionGroup::freeze);
    }
  }

  /**
   * For each partition, the times of which it has every copy, by {@code earliest}. They end at its
   * frontier. Empty until some time after a {@link #freeze}. Damage makes it less, so only what it
   * says after a {@link #salvage} tells how much that has read.
   */
  public Optional<NavigableMap<Integer, Ranges>> salvageable() {
    return frozen ? salvage.survey() : Optional.empty();
  }

  /** For each shard that is frozen and has been surveyed, the first time that it has not stored. */
  public NavigableMap<Integer, Long> unstoredFromMicros() {
    NavigableMap<Integer, Long> found = new TreeMap<>();
    groups.stream()
        .filter(ShardGroup::isFrozen)
        .flatMap(group -> group.shards().stream())
        .forEach(
            shard ->
                shard
                    .unstoredTimes()
                    .ifPresent(times -> found.put(shard.partition(), times.from())));
    return found;
  }

  /**
   * Reads the next of a partition's copies, repeats included, whose {@code earliest} is from the
   * cursor up to {@code untilMicros}. That may lie beyond the frontier. The outcome is empty at a
   * gap or at damage. {@code done} is not called if damage closes the shard meanwhile.
   */
  public void salvage(
      int partition,
      SnapshotCursor cursor,
      long untilMicros,
      Consumer<Optional<SnapshotChunk>> done) {
    salvage.read(partition, cursor, untilMicros, done);
  }

  private void everySecond() {
    if (!frozen) {
      groups.forEach(PartitionGroup::everySecond);
    }
  }

  private void tick() {
    others.forgetOldNews();
    if (frozen) {
      return;
    }
    hasGivenFinals = hasGivenFinals();
    startPlacedPartitions(false);
    for (PartitionGroup group : List.copyOf(groups)) {
      if (group.isFarBehind(
          Math.max(clock.passedMicros() - settings.graceMicros(), context.progress().frontier()))) {
        // The answers tell whether another owner could give a snapshot.
        group.partitions().forEach(partition -> others.announce(partition, standing(partition)));
      }
      if (group.caughtUp()) {
        group.partitions().stream()
            .filter(others::takeItForBehind)
            .forEach(partition -> others.announce(partition, standing(partition)));
      }
      group.skipAheadIfFarBehind();
      releaseTakenOver(group);
    }
    mergeLevelGroups();
    followFrontier();
    archives.tick(shards());
  }

  private void startPlacedPartitions(boolean atStart) {
    Layout layout = host.layout();
    if (layout.version() == layoutVersion
        && failureDetector.version() == detectorVersion
        && !waitsForRoom) {
      return;
    }
    layoutVersion = layout.version();
    detectorVersion = failureDetector.version();
    waitsForRoom = false;
    var room = new StandInRoom(host, failureDetector, archives.memory, shards().size());
    Map<Integer, List<ShardContext>> byColumn = new TreeMap<>();
    for (int partition = 0; partition < ownerships.size(); partition++) {
      boolean hasRoom = room.isFor(partition);
      waitsForRoom |= !hasRoom;
      if (ownerships.get(partition).place(failureDetector.mayStandIn() && hasRoom)) {
        room.take();
        int column = layout.columnOfPartition(partition);
        ShardContext placed = archives.context(partition);
        if (placed.catalog.isLoaded()) {
          byColumn.computeIfAbsent(column, unused -> new ArrayList<>()).add(placed);
        } else {
          // A group waits for all of its archives, so this partition must not share one.
          groups.add(new PartitionGroup(context, List.of(placed), atStart));
        }
      }
    }
    byColumn.forEach(
        (column, fresh) -> {
          PartitionGroup group = new PartitionGroup(context, fresh, atStart);
          groups.add(group);
          if (!atStart) {
            LOG.info("It now computes partitions {} as well.", group.partitions());
          }
        });
  }

  private void releaseTakenOver(PartitionGroup group) {
    List<Integer> released = new ArrayList<>();
    for (int partition : group.partitions()) {
      if (ownerships.get(partition).handOver(group)) {
        released.add(partition);
      }
    }
    if (released.isEmpty()) {
      return;
    }
    LOG.info("It stops computing partitions {}, which others have taken over.", released);
    if (released.size() < group.shards().size()) {
      group.release(released);
      return;
    }
    groups.remove(group);
    if (groups.isEmpty()) {
      wasReady = !group.isAwaited();
      group
          .feeds()
          .filter(open -> !group.hasGap())
          .ifPresent(open -> frontierFeed.open(group.position()));
    }
    group.close();
  }

  /**
   * Lets groups share feeds once they are level. A stand-in's group stays apart, so that its end
   * does not disturb the others.
   */
  private void mergeLevelGroups() {
    for (PartitionGroup group : List.copyOf(groups)) {
      for (PartitionGroup other : groups) {
        if (other != group && isOwn(group) && isOwn(other) && other.isLevelWith(group)) {
          other.absorb(group);
          groups.remove(group);
          break;
        }
      }
    }
  }

  /**
   * A node without partitions still needs the frontier, since changes of the members come with it.
   * It wants no past event, so it starts at the present, and again whenever it is far behind that.
   * Gossip tells where the present is, in the messages that also check this node's clock.
   */
  private void followFrontier() {
    long present = context.progress().frontier();
    if (groups.stream().anyMatch(PartitionGroup::caughtUp)) {
      frontierFeed.close();
    } else if (clock.passedMicros() > Micros.BEGINNING
        && frontierFeed
            .feeds()
            .map(feeds -> !feeds.position().frontier().hasReached(present - Feeds.BACKLOG_MICROS))
            .orElse(groups.isEmpty())) {
      long stored = context.progress().storedBeforeMicros();
      frontierFeed.open(
          FeedPosition.at(
              Math.max(present, new InfluenceBounds(settings).firstComputedWindow(stored))));
    }
  }

  private boolean isOwn(PartitionGroup group) {
    return group.partitions().stream().allMatch(this::owns);
  }

  private boolean owns(int partition) {
    return ownerships.get(partition).isOwner();
  }

  private void announce() {
    for (ShardHandle shard : shards()) {
      OtherOwners.OwnerStatus standing = standing(shard.partition());
      if (!standing.caughtUp() || !owns(shard.partition())) {
        others.announce(shard.partition(), standing);
      }
    }
  }

  private OtherOwners.OwnerStatus standing(int partition) {
    PartitionGroup group = groupOf(partition).orElseThrow();
    return new OtherOwners.OwnerStatus(
        group.caughtUp(),
        group.frontier().micros(),
        group.shard(partition).report().syncedBeforeMicros(),
        group.shard(partition).recentBytes());
  }

  /** Empty if this node does not compute the partition. */
  private Optional<PartitionGroup> groupOf(int partition) {
    return groups.stream().filter(group -> group.has(partition)).findFirst();
  }

  private Optional<SnapshotFetch> snapshotFetch(int partition) {
    return groupOf(partition).flatMap(group -> group.snapshotFetch(partition));
  }

  private List<ShardHandle> shards() {
    return groups.stream().flatMap(group -> group.shards().stream()).toList();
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
        end();
        reply.accept(answer);
      }
    }

    @Override
    public void cancel() {
      if (!over) {
        asked.cancel();
        end();
      }
    }

    /** A caller may keep this for minutes, and must not keep a closed shard's memory with it. */
    private void end() {
      over = true;
      asked = Cancellable.NOTHING;
    }
  }
}
