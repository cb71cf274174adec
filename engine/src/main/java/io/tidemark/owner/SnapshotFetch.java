package io.tidemark.owner;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.owner.SnapshotMessages.ChunkReply;
import io.tidemark.owner.SnapshotMessages.ChunkRequest;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.DigestRequest;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard the events that it lacks from another node's {@link Snapshot}, in place of a replay
 * of all lanes. The shard counts them itself, as if they had come on a feed.
 *
 * <p>Two exchanges run side by side, each with one request under way. Chunks come from the
 * <em>source</em>. Behind them, the digest of what has come is compared with that of a third node,
 * the <em>checker</em>. The shard's frontier moves only over what has been compared, so nothing
 * from a wrong source becomes final. If no checker answers, the source is trusted.
 *
 * <p>Used on the node's loop.
 */
final class SnapshotFetch {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetch.class);

  /** A checker is given up, and a source takes second place, after so many failures in a row. */
  private static final int ATTEMPTS = 2;

  /** The last source is given up later, since a replay would add to whatever makes it slow. */
  private static final int LAST_SOURCE_ATTEMPTS = 2 * ATTEMPTS;

  /**
   * Chunks grow until the copy is this many times as fast as the partition's events come or came
   * in.
   */
  private static final int MIN_SPEED = 4;

  /** The copy is given up after so many large chunks in a row with under half of that speed. */
  private static final int SLOW_CHUNKS = 2;

  /** Chunks shrink by at most an eighth each time, or every lull would waste a round trip. */
  private static final int DECAY = 8;

  enum State {
    COPYING,
    /** The shard has all that the source had a moment ago. */
    LEVEL,
    /** No node can give the rest. What the shard has so far is sound. */
    NO_SOURCE,
    /** Two nodes have different events, so the shard may have been given wrong ones. */
    MISMATCH
  }

  private record Asked(int node, long id, long atMicros) {}

  private final Host host;
  private final OtherOwners others;
  private final ShardHandle shard;
  private final ChunkShares shares;

  private final Int2IntOpenHashMap sourceFailures = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap checkerFailures = new Int2IntOpenHashMap();
  private State state = State.COPYING;
  private SnapshotCursor cursor;
  private long checkedBeforeMicros;
  private int chunkBytes;
  private int slowChunks;

  /**
   * Whether the latest request asked for less than {@link #chunkBytes}, to leave room for others.
   */
  private boolean isHeldBack;

  /** How long the chunks that have come took in all. Requests that got no answer do not count. */
  private long copyingMicros;

  /** The node that sent the latest chunk, or this one before the first; and its count of bytes. */
  private int source;

  private long sourceFedBytes;

  /** When the latest chunk came, if it was the source's last; otherwise {@code BEGINNING}. */
  private long levelAtMicros = Micros.BEGINNING;

  /** Where a source's feeds stood when the shard last had all of that source's events. */
  private FeedPosition levelWith = FeedPosition.at(Micros.BEGINNING);

  /** Each is null while no such request is under way. */
  private @Nullable Asked chunkAsked;

  private @Nullable Asked digestAsked;
  private boolean comparing;

  /** The shard must be open, and need the events from {@code fromMicros} on. */
  SnapshotFetch(
      Host host, OtherOwners others, ChunkShares shares, ShardHandle shard, long fromMicros) {

    this.host = host;
    this.others = others;
    this.shard = shard;
    this.shares = shares;

    this.cursor = SnapshotCursor.at(fromMicros);
    this.checkedBeforeMicros = fromMicros;
    this.chunkBytes = host.tuning().get(SizeLimit.SNAPSHOT_CHUNK_BYTES);
    this.source = host.self();
  }

  State state() {
    return state;
  }

  /**
   * Whether the copy gains too little on the partition's new events. It has one connection, often
   * across an ocean, and feeds have many that are near.
   */
  boolean isOutrun() {
    return slowChunks >= SLOW_CHUNKS && !(isHeldBack && shares.willGrow());
  }

  /** Whether it has a chunk to wait for, now or as soon as the shard has taken the last. */
  boolean needsChunks() {
    return state != State.NO_SOURCE
        && (levelAtMicros == Micros.BEGINNING || chunkAsked != null || wantsChunk());
  }

  /** Whether it is on its way to being level, and will then leave its share to others. */
  boolean isGaining() {
    return state == State.COPYING && levelAtMicros == Micros.BEGINNING && slowChunks == 0;
  }

  /** Where the shard's feeds must start. */
  FeedPosition position() {
    return levelWith.withFrontier(new Frontier(checkedBeforeMicros));
  }

  /** Sends the requests that are due. How often it is called sets the pace of the copy. */
  void step() {
    if (state == State.MISMATCH) {
      return;
    }
    if (chunkAsked != null && isOverdue(chunkAsked, sourceFailures)) {
      sourceFailures.addTo(chunkAsked.node, 1);
      chunkAsked = null;
    }
    if (digestAsked != null && isOverdue(digestAsked, checkerFailures)) {
      checkerFailures.addTo(digestAsked.node, 1);
      digestAsked = null;
    }
    if (chunkAsked == null && wantsChunk()) {
      askForChunk();
    }
    check();
  }

  private boolean isOverdue(Asked asked, Int2IntOpenHashMap failures) {
    return host.loop().nowMicros() - asked.atMicros > timeoutMicros(asked, failures);
  }

  /** It doubles with each failure of the node that was asked. */
  private long timeoutMicros(Asked asked, Int2IntOpenHashMap failures) {
    return timeoutMicros() << failures.get(asked.node);
  }

  /**
   * It grows with the copy, since a long one has long windows or large chunks, which take longer to
   * digest and to send.
   */
  private long timeoutMicros() {
    return announcePeriodMicros() + copyingMicros / MIN_SPEED;
  }

  /**
   * A shard that is level keeps up with its source while the others of its shard group are copied.
   */
  private boolean wantsChunk() {
    // All of a node's partitions may be copied at once.
    long shareBytes = shard.context.memory.evenShareOf(Feeds.queueLimitBytes(host));
    return levelAtMicros == Micros.BEGINNING
        ? shard.backlogBytes() <= shareBytes && !shard.isBehindWithSpills()
        : state == State.LEVEL && host.loop().nowMicros() - levelAtMicros > announcePeriodMicros();
  }

  private long announcePeriodMicros() {
    return host.layout().settings().paced(Timing.REFRESH_MICROS);
  }

  private void askForChunk() {
    List<Integer> sources = candidates(sourceFailures, ATTEMPTS);
    if (sources.isEmpty()) {
      sources = candidates(sourceFailures, LAST_SOURCE_ATTEMPTS);
    }
    if (!sources.isEmpty() && !isOutrun()) {
      chunkAsked = asked(sources.contains(source) ? source : sources.get(0));
      int askedBytes = (int) Math.min(chunkBytes, shares.eachBytes());
      isHeldBack = askedBytes < chunkBytes;
      host.network()
          .send(
              chunkAsked.node,
              new ChunkRequest(
                      chunkAsked.id, cursor, askedBytes, timeoutMicros(chunkAsked, sourceFailures))
                  .toMessage(shard.partition()));
    } else if (state == State.COPYING && checkedBeforeMicros == cursor.completeBeforeMicros()) {
      state = State.NO_SOURCE;
    }
  }

  void take(ChunkReply reply) {
    if (chunkAsked == null || reply.id() != chunkAsked.id) {
      return;
    }
    int node = chunkAsked.node;
    // If it took longer, this node may itself have been paused.
    long tookMicros = Math.min(host.loop().nowMicros() - chunkAsked.atMicros, timeoutMicros());
    copyingMicros += tookMicros;
    chunkAsked = null;
    if (reply.chunk().isEmpty()) {
      sourceFailures.put(node, LAST_SOURCE_ATTEMPTS);
      return;
    }
    SnapshotChunk chunk = reply.chunk().get();
    long grownBytes = node == source ? reply.fedBytes() - sourceFedBytes : 0;
    long wantedBytes = Math.max(MIN_SPEED * grownBytes, chunkBytes - chunkBytes / DECAY);
    long leastBytes = host.tuning().get(SizeLimit.SNAPSHOT_CHUNK_BYTES);
    long mostBytes = SnapshotMessages.mostChunkBytes(host);
    long gotBytes = chunk.events().sizeBytes();
    if (!chunk.isLast()
        && chunk.next().completeBeforeMicros() - cursor.completeBeforeMicros()
            < MIN_SPEED * tookMicros) {
      // The past may have had far more events than the present.
      wantedBytes = Math.max(wantedBytes, 2 * gotBytes);
    }
    boolean isAtSourcesLimit = gotBytes >= leastBytes && gotBytes < chunkBytes;
    boolean isSlow =
        state == State.COPYING
            && !chunk.isLast()
            && (chunkBytes >= mostBytes / 2 || isAtSourcesLimit || isHeldBack)
            && gotBytes < MIN_SPEED / 2 * grownBytes;
    slowChunks = isSlow ? slowChunks + 1 : 0;
    chunkBytes = (int) Math.max(leastBytes, Math.min(mostBytes, wantedBytes));
    source = node;
    sourceFedBytes = reply.fedBytes();
    sourceFailures.remove(node);
    cursor = chunk.next();
    levelAtMicros = chunk.isLast() ? host.loop().nowMicros() : Micros.BEGINNING;
    levelWith = chunk.isLast() ? reply.position() : levelWith;
    host.counters().add(Counter.SNAPSHOT_BYTES_COPIED, gotBytes);

    shard.gather(chunk.events());
    shard.deliver(checkedBeforeMicros, false);
    check();
  }

  private void check() {
    if (digestAsked != null || comparing || state == State.MISMATCH) {
      return;
    }
    long copiedBeforeMicros = cursor.completeBeforeMicros();
    if (checkedBeforeMicros < copiedBeforeMicros) {
      Optional<Integer> checker =
          candidates(checkerFailures, ATTEMPTS).stream().filter(node -> node != source).findFirst();
      if (checker.isPresent()) {
        digestAsked = asked(checker.get());
        host.network()
            .send(
                digestAsked.node,
                new DigestRequest(digestAsked.id, checkedBeforeMicros, copiedBeforeMicros)
                    .toMessage(shard.partition()));
        return;
      }
      accept(copiedBeforeMicros);
    }
    if (levelAtMicros != Micros.BEGINNING) {
      state = State.LEVEL;
    }
  }

  void take(DigestReply reply) {
    if (digestAsked == null || reply.id() != digestAsked.id) {
      return;
    }
    int checker = digestAsked.node;
    digestAsked = null;
    long from = checkedBeforeMicros;
    Snapshot.Digest theirs = reply.digest().orElse(null);
    if (theirs == null || theirs.untilMicros() > cursor.completeBeforeMicros()) {
      checkerFailures.put(checker, ATTEMPTS);
    } else if (theirs.untilMicros() <= from) {
      // Its frontier is behind the source's, perhaps only by a moment.
      checkerFailures.addTo(checker, 1);
    } else {
      checkerFailures.remove(checker);
      comparing = true;
      shard.readDigest(
          from,
          (own, archive) -> own.digestOfAll(archive, from, theirs.untilMicros(), reply.id()),
          own -> compare(checker, theirs, own));
    }
  }

  private void compare(int checker, Snapshot.Digest theirs, Optional<Snapshot.Digest> own) {
    comparing = false;
    if (own.isEmpty()) {
      checkerFailures.put(checker, ATTEMPTS);
    } else if (own.get().equals(theirs)) {
      accept(theirs.untilMicros());
    } else {
      state = State.MISMATCH;
      host.counters().add(Counter.DIGEST_MISMATCHES, 1);
      LOG.error(
          "The events of partition {} from {} up to {} differ between {} and {}, so this node reads them from the lanes. Run 'tidemark audit'.",
          shard.partition(),
          Math.max(0, checkedBeforeMicros),
          theirs.untilMicros(),
          host.layout().cluster().name(source),
          host.layout().cluster().name(checker));
    }
    check();
  }

  private void accept(long untilMicros) {
    checkedBeforeMicros = untilMicros;
    shard.deliver(untilMicros, false);
  }

  private List<Integer> candidates(Int2IntOpenHashMap failures, int attempts) {
    return others.snapshotSources(shard.partition()).stream()
        .filter(node -> failures.get((int) node) < attempts)
        .toList();
  }

  private Asked asked(int node) {
    return new Asked(node, host.random().nextLong(), host.loop().nowMicros());
  }
}
