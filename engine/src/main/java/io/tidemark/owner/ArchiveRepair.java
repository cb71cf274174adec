package io.tidemark.owner;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.CopyThrottle;
import io.tidemark.host.Counter;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.Network;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import io.tidemark.lane.LaneStart;
import io.tidemark.lane.MissingEntries;
import io.tidemark.owner.ArchiveMessage.Route;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveChunk;
import io.tidemark.owner.archive.ArchiveFolder;
import io.tidemark.owner.archive.ArchiveGaps;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the gaps in a node's archives are filled and from where, and gives other nodes what
 * they lack. Used on the node's loop.
 */
final class ArchiveRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepair.class);

  /** Requests beyond these are dropped, and their senders ask another node. */
  private static final int MAX_OPEN_READS = 64;

  /** After this long, a recomputation gives way to a reader who waits for other windows. */
  private static final long READERS_TIMEOUT_MICROS = 5 * Micros.SECOND;

  private final Host host;
  private final Settings settings;
  private final Clock clock;
  private final Feeds.Opener opener;
  private final FailureDetector failureDetector;
  private final OtherOwners others;
  private final CopyThrottle throttle;
  private final Function<ArchiveFolder, ShardContext> contexts;
  private final Worker reader;
  private final Map<Integer, ArchiveBackfill> backfills = new TreeMap<>();
  private Recomputation recomputation;
  private int openReads;
  private Supplier<List<MissingEntries>> lost = List::of;
  private Supplier<List<LaneStart>> laneStarts = List::of;

  ArchiveRepair(
      Host host,
      Clock clock,
      Feeds.Opener opener,
      FailureDetector failureDetector,
      OtherOwners others,
      CopyThrottle throttle,
      Function<ArchiveFolder, ShardContext> contexts) {
    this.host = host;
    this.settings = host.layout().settings();
    this.clock = clock;
    this.opener = opener;
    this.failureDetector = failureDetector;
    this.others = others;
    this.throttle = throttle;
    this.contexts = contexts;
    this.reader = host.worker("archive-copies", host.loop());
  }

  /** {@code shards} are those that the node runs now. */
  void tick(List<ShardHandle> shards) {
    for (ArchiveBackfill backfill : List.copyOf(backfills.values())) {
      if (!shards.contains(backfill.shard)) {
        backfills.remove(backfill.shard.partition());
        finishRecomputing(backfill.shard.partition());
      }
    }
    for (ShardHandle shard : shards) {
      backfills
          .computeIfAbsent(shard.partition(), unused -> new ArchiveBackfill(host, this, shard))
          .tick();
    }
    if (recomputation == null || recomputation.isOver()) {
      recomputation = startRecomputation();
    } else if (recomputation.hasDelivered()
        && backfills.values().stream()
            .anyMatch(
                one ->
                    one.demandUnmetMicros() > settings.paced(READERS_TIMEOUT_MICROS)
                        && !recomputation.isAboutToFill(
                            one.shard.partition(), one.demandedWindow()))) {
      recomputation.close();
    }
  }

  /** One runs at a time, for all partitions of a column that need it. Null if none does. */
  private Recomputation startRecomputation() {
    List<ArchiveBackfill> needy =
        backfills.values().stream().filter(one -> one.toRecompute().isPresent()).toList();
    if (needy.isEmpty()) {
      return null;
    }
    boolean urgent = needy.stream().anyMatch(ArchiveBackfill::isUrgent);
    Map<Integer, ArchiveGaps.Range> ranges = new TreeMap<>();
    int column = -1;
    for (ArchiveBackfill backfill : needy) {
      int partition = backfill.shard.partition();
      if (backfill.isUrgent() == urgent
          && (column < 0 || column == host.layout().columnOfPartition(partition))) {
        column = host.layout().columnOfPartition(partition);
        ranges.put(partition, backfill.toRecompute().orElseThrow());
      }
    }

    LOG.info("No other node has these windows, so they are computed from the lanes: {}.", ranges);
    host.counters().add(Counter.ARCHIVE_RECOMPUTATIONS, 1);
    return new Recomputation(
        host,
        opener,
        throttle,
        ranges,
        partition -> contexts.apply(ArchiveFolder.recomputed(partition)));
  }

  void takeLostEntries(Supplier<List<MissingEntries>> lost) {
    this.lost = lost;
  }

  void takeLaneStarts(Supplier<List<LaneStart>> laneStarts) {
    this.laneStarts = laneStarts;
  }

  /** Any of these may have history, however long it has been silent. */
  IntStream membersWithDisks() {
    return IntStream.of(host.layout().members()).filter(node -> !failureDetector.isGone(node));
  }

  /** Those of the windows that depend on no lost entry. */
  ArchiveGaps computable(ArchiveGaps windows) {
    ArchiveGaps left = windows;
    for (MissingEntries entries : lost.get()) {
      left =
          left.without(
              settings.windowOf(entries.fromMicros() - settings.recomputeMicros()),
              settings.windowOf(entries.untilMicros() + settings.recomputeMicros()));
    }
    return left;
  }

  void demand(int partition, long window) {
    ArchiveBackfill backfill = backfills.get(partition);
    if (backfill != null) {
      backfill.demand(window);
    }
  }

  /**
   * Whether this node should have all of a partition's history. An owner should. A stand-in should
   * once an owner has been away for {@code copy_delay}, unless that owner's whole region is away.
   */
  boolean fillsAll(int partition) {
    Layout layout = host.layout();
    return IntStream.of(layout.owners(partition)).anyMatch(owner -> owner == host.self())
        || IntStream.of(others.placed(partition)).anyMatch(node -> node == host.self())
            && IntStream.of(layout.owners(partition)).anyMatch(this::isPastDelay);
  }

  private boolean isPastDelay(int owner) {
    int[] region = host.layout().nodesIn(host.layout().cluster().region(owner));
    return failureDetector.isAway(owner)
        && failureDetector.silenceMicros(owner) >= settings.copyDelayMicros()
        && (region.length == 1 || IntStream.of(region).anyMatch(failureDetector::isAvailable));
  }

  /** With all owners away, readers can get an old window only if a stand-in fetches it. */
  boolean fillsOnDemand(int partition) {
    return fillsAll(partition)
        || IntStream.of(host.layout().owners(partition)).allMatch(failureDetector::isAway);
  }

  /** Where a partition's windows may be had. This node stands for its own recomputation. */
  List<Integer> sources(int partition) {
    List<Integer> sources = new ArrayList<>(others.sources(partition));
    if (recomputation != null && recomputation.isReadable(partition)) {
      sources.add(0, host.self());
    }
    return sources;
  }

  /** By the clock, this node's {@code keep} has passed all before this time. */
  long keptFromMicros() {
    return settings.keptFrom(clock.passedMicros());
  }

  Recomputation recomputation() {
    return recomputation;
  }

  void finishRecomputing(int partition) {
    if (recomputation != null) {
      recomputation.finish(partition);
    }
  }

  CopyThrottle throttle() {
    return throttle;
  }

  boolean isCurrent(ArchiveBackfill backfill) {
    return backfills.get(backfill.shard.partition()) == backfill;
  }

  /**
   * The nodes through which a source may be asked, best first. Other sources come last, since this
   * node may be cut off from several of them.
   */
  List<Integer> detours(int partition, int source) {
    List<Integer> sources = others.sources(partition);
    Cluster cluster = host.layout().cluster();
    return IntStream.of(host.layout().members())
        .filter(node -> node != host.self() && node != source && failureDetector.isAvailable(node))
        .boxed()
        .sorted(
            Comparator.<Integer, Boolean>comparing(sources::contains)
                .thenComparingLong(
                    node ->
                        cluster.roundTripMicros(host.self(), node)
                            + cluster.roundTripMicros(node, source)))
        .toList();
  }

  /** Takes a request or an answer from the node {@code hop}, or passes it on. */
  void receive(int hop, ArchiveMessage type, int partition, WireReader in) {
    Route route = Route.read(in);
    if (!host.layout().isMember(route.sender()) || !host.layout().isMember(route.receiver())) {
      return;
    }
    if (route.receiver() != host.self()) {
      if (hop == route.sender()) {
        int payloadBytes = type == ArchiveMessage.CHUNK ? in.remaining() : 0;
        host.network().send(route.receiver(), in.array(), payloadBytes);
      }
    } else if (type == ArchiveMessage.FETCH) {
      onFetch(hop, route, partition, in);
    } else if (type == ArchiveMessage.CHUNK) {
      onChunk(hop, partition, in);
    } else if (type == ArchiveMessage.SURVEY) {
      onSurvey(hop, route, partition, RemovalSurvey.Question.read(in));
    } else if (backfills.containsKey(partition)) {
      backfills.get(partition).take(route.sender(), RemovalSurvey.OldestHistory.read(in));
    }
  }

  /** A node that can't read its archive just now says nothing, since it may have the windows. */
  private void onSurvey(int hop, Route route, int partition, RemovalSurvey.Question question) {
    if (openReads >= MAX_OPEN_READS) {
      return;
    }
    openReads++;
    ArchiveFolder folder = ArchiveFolder.finals(partition);
    reader.submit(
        () -> {
          try (Archive archive = new Archive(host.disk(), settings, folder, host.tableHash())) {
            return OptionalLong.of(
                archive.firstSealedMicros(question.oldestMicros(), question.gapFromMicros()));
          } catch (IOException | DiskUnavailableException unreadable) {
            return OptionalLong.empty();
          }
        },
        first -> {
          openReads--;
          if (first.isPresent()) {
            var answer =
                new RemovalSurvey.OldestHistory(question.id(), first.getAsLong(), laneStarts.get());
            WireWriter out = route.back().writeTo(ArchiveMessage.OLDEST_HISTORY.about(partition));
            host.network().send(hop, answer.writeTo(out));
          }
        });
  }

  /** The answer goes back by the way that the request came. */
  private void onFetch(int hop, Route route, int partition, WireReader in) {
    long request = in.int64();
    ArchiveGaps wanted = ArchiveGaps.read(in);
    ArchiveChunk.Resume resume = ArchiveChunk.Resume.read(in);
    if (openReads < MAX_OPEN_READS) {
      read(
          ArchiveFolder.finals(partition),
          wanted,
          resume,
          chunk -> {
            WireWriter out =
                route.back().writeTo(ArchiveMessage.CHUNK.about(partition)).int64(request);
            int header = out.size();
            boolean fits = chunk.bytes() < Network.MAX_MESSAGE_BYTES / 2;
            byte[] message = (fits ? chunk : ArchiveChunk.EMPTY).writeTo(out).toBytes();
            host.network().send(hop, message, message.length - header);
          });
    }
  }

  private void onChunk(int hop, int partition, WireReader in) {
    long request = in.int64();
    ArchiveChunk chunk = ArchiveChunk.read(in, settings);
    ArchiveBackfill backfill = backfills.get(partition);
    if (backfill != null) {
      backfill.take(hop, request, chunk);
    }
  }

  /** An archive that can't be read just now counts as having nothing. */
  void read(
      ArchiveFolder folder,
      ArchiveGaps wanted,
      ArchiveChunk.Resume resume,
      Consumer<ArchiveChunk> done) {
    int maxBytes = host.tuning().get(SizeLimit.ARCHIVE_COPY_BYTES);
    openReads++;
    reader.submit(
        () -> {
          try (Archive archive = new Archive(host.disk(), settings, folder, host.tableHash())) {
            return ArchiveChunk.of(archive, wanted, resume, maxBytes);
          } catch (IOException | DiskUnavailableException unreadable) {
            return ArchiveChunk.EMPTY;
          }
        },
        chunk -> {
          openReads--;
          done.accept(chunk);
        });
  }
}
