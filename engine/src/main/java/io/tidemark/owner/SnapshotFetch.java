package io.tidemark.owner;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.SnapshotMessages.ChunkReply;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.Seam;
import io.tidemark.owner.SnapshotMessages.SeamReply;
import io.tidemark.owner.SnapshotMessages.SeamRequest;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fills one shard's gap from another node's {@link Snapshot}. The gap runs from where the shard's
 * archive ends up to a {@link Seam}, at which its feeds are opened. So the gap does not grow,
 * however slow the copy is. The shard counts the copied events itself, as if they had come on a
 * feed.
 *
 * <p>The shard's frontier is held at the first time that has not been copied and {@linkplain
 * SnapshotCheck checked}. So nothing from a wrong source becomes final, and no window that it has
 * only in part. Used on the node's loop.
 */
final class SnapshotFetch {
  /** A source is given up after so many failures in a row. A replay would add to its trouble. */
  private static final int ATTEMPTS = 4;

  /** A first chunk needs a new connection, and TCP's slow start. */
  private static final long SILENCE_MICROS = 10 * Timing.ROUND_TRIP_MICROS;

  enum State {
    /** It asks a source for a seam. */
    SEEKING,
    /** It has one. The chunks are fetched once the feeds are open. */
    COPYING,
    /** The gap is filled. */
    COPIED,
    /** The feeds have brought two horizons, so the rest of the gap is not needed. */
    DROPPED,
    /** No node can give the rest. What the shard has so far is sound. */
    NO_SOURCE,
    /** Two nodes have different events, so the shard may have been given wrong ones. */
    MISMATCH
  }

  private final Host host;
  private final OtherOwners others;
  private final ShardGroup group;
  private final ShardHandle shard;
  private final SnapshotCheck check;
  private final Int2IntOpenHashMap failures = new Int2IntOpenHashMap();

  /** Every request for a seam has this id, so that a late reply is as good as any. */
  private final long id;

  private State state = State.SEEKING;
  private SnapshotCursor cursor;
  private @Nullable Seam seam;
  private @Nullable ChunkStream stream;

  /** The node that was last asked for the seam or for chunks, and when. */
  private int source;

  private long askedAtMicros = Micros.BEGINNING;

  /** Each silence doubles the patience for good, or a narrow link would run out of it again. */
  private int silences;

  /** It counts the steps, so that a pause of this node adds nothing. */
  private long copyingMicros;

  /** How far the check must come. It is set when the last chunk has come. */
  private long checkUntilMicros = Micros.NEVER;

  /** The shard must be open. */
  SnapshotFetch(OtherOwners others, ShardGroup group, ShardHandle shard) {
    this.host = group.host;
    this.others = others;
    this.group = group;
    this.shard = shard;
    long fromMicros = shard.openedFrom().orElseThrow();
    id = host.random().nextLong();
    check = new SnapshotCheck(host, others, shard, fromMicros, this::advance);
    cursor = SnapshotCursor.at(fromMicros);
    source = host.self();
    shard.holdFrontierAt(fromMicros);
  }

  State state() {
    return state;
  }

  /** Where feeds must start to bring all that this will not. */
  FeedPosition position() {
    FeedPosition copied = FeedPosition.at(check.checkedBeforeMicros());
    return seam == null || state == State.NO_SOURCE
        ? copied
        : seam.position().withFrontier(seam.position().frontier().max(copied.frontier()));
  }

  /** Whether a hold or a stall had kept the source's frontier that far behind its events. */
  boolean isSeamHeldBackBy(long micros) {
    return seam != null && !seam.position().frontier().hasReached(seam.untilMicros() - micros);
  }

  /** Sends the requests that are due. It is called every {@link CatchUp#STEP_MICROS}. */
  void step() {
    if (state == State.SEEKING) {
      seek();
    } else if (state == State.COPYING && group.feeds().isPresent()) {
      copyingMicros += CatchUp.STEP_MICROS;
      superviseStream();
      advance();
    }
  }

  private void seek() {
    long patienceMicros = paced(Timing.REFRESH_MICROS) << failures.get(source);
    if (askedAtMicros != Micros.BEGINNING) {
      if (host.loop().nowMicros() - askedAtMicros <= patienceMicros) {
        return;
      }
      failures.addTo(source, 1);
    }
    if (chooseSource()) {
      host.network().send(source, new SeamRequest(id).toMessage(shard.partition()));
    } else {
      state = State.NO_SOURCE;
    }
  }

  void take(int from, SeamReply reply) {
    if (state != State.SEEKING || reply.id() != id) {
      return;
    }
    if (reply.seam().isPresent()) {
      seam = reply.seam().get();
      state = State.COPYING;
      source = from;
      failures.clear();
    } else {
      failures.put(from, ATTEMPTS);
    }
    askedAtMicros = Micros.BEGINNING;
  }

  /** It stays with its source, unless another has failed less often. */
  private boolean chooseSource() {
    Optional<Integer> best =
        others.snapshotSources(shard.partition()).stream()
            .filter(node -> failures.get((int) node) < ATTEMPTS)
            .min(
                Comparator.<Integer>comparingInt(node -> failures.get((int) node))
                    .thenComparing(node -> node != source));
    source = best.orElse(source);
    askedAtMicros = host.loop().nowMicros();
    return best.isPresent();
  }

  /**
   * A stream is never given up for being slow, but only when its source has sent no chunk of any
   * partition for a while. One that ends before the seam is from a source whose frontier has not
   * come that far, and is opened again after a pause.
   */
  private void superviseStream() {
    long now = host.loop().nowMicros();
    if (stream != null) {
      long sinceMicros = now - (paced(SILENCE_MICROS) << silences);
      boolean isSilent =
          stream.isSilentSince(sinceMicros) && others.lastChunkAtMicros(source) < sinceMicros;
      if (stream.hasEnded() ? now - askedAtMicros > paced(Timing.RETRY_MICROS) : isSilent) {
        silences = stream.hasEnded() ? silences : Math.min(silences + 1, ATTEMPTS - 1);
        failures.addTo(source, 1);
        stream = null;
      }
    }
    if (stream != null || hasAllChunks()) {
      return;
    }
    if (chooseSource()) {
      stream = new ChunkStream(host, shard, source, cursor, requireNonNull(seam));
    } else if (check.checkedBeforeMicros() >= checkableBeforeMicros()) {
      state = State.NO_SOURCE;
    }
  }

  void take(ChunkReply reply) {
    if (state != State.COPYING || stream == null || reply.id() != stream.id) {
      return;
    }
    if (reply.chunk().isEmpty()) {
      failures.put(source, ATTEMPTS);
      stream = null;
      return;
    }
    stream.take(reply.after(), reply.chunk().get());
    if (!stream.cursor().equals(cursor)) {
      failures.remove(source);
      cursor = stream.cursor();
    }
    advance();
  }

  void take(DigestReply reply) {
    if (state == State.COPYING) {
      check.take(reply);
    }
  }

  private void advance() {
    if (state != State.COPYING || group.feeds().isEmpty()) {
      return;
    }
    if (hasAllChunks()) {
      stream = null;
      checkUntilMicros = Math.min(checkUntilMicros, checkableBeforeMicros());
    } else if (stream != null) {
      stream.giveCredit(group.isNodeQueued());
    }
    check.advance(Math.min(checkUntilMicros, checkableBeforeMicros()), source, copyingMicros);
    if (check.hasMismatch()) {
      state = State.MISMATCH;
    } else if (check.checkedBeforeMicros() >= checkUntilMicros) {
      state = State.COPIED;
    }
    shard.holdFrontierAt(state == State.COPIED ? Micros.NEVER : check.checkedBeforeMicros());
    group.flush(shard.partition());
  }

  private boolean hasAllChunks() {
    return cursor.completeBeforeMicros() >= requireNonNull(seam).untilMicros();
  }

  /** Beyond the seam's frontier, the copy is complete only together with the feeds. */
  private long checkableBeforeMicros() {
    return Math.min(
        cursor.completeBeforeMicros(),
        group.frontier().max(requireNonNull(seam).position().frontier()).micros());
  }

  /**
   * Gives up what the shard does not need if its first final is of that window: the whole gap, or
   * else its start if the copy has fallen far behind. So the copy always ends. The windows that it
   * skips become a gap in the archive.
   */
  void needOnlyFor(long window, InfluenceBounds influence) {
    if (state != State.COPYING || group.feeds().isEmpty()) {
      return;
    }
    long seamMicros = influence.roundUp(requireNonNull(seam).untilMicros());
    long fromMicros = Math.min(seamMicros, window - influence.warmUpMicros());
    boolean drops = fromMicros == seamMicros;
    long slackMicros = drops ? 0 : influence.storePeriodMicros() + Feeds.BACKLOG_MICROS;
    if (fromMicros - slackMicros > check.checkedBeforeMicros()) {
      shard.tell(open -> open.missesEventsBefore(fromMicros));
      check.skipTo(fromMicros);
      if (fromMicros > cursor.completeBeforeMicros()) {
        cursor = SnapshotCursor.at(fromMicros);
        stream = null;
      }
      state = drops ? State.DROPPED : state;
      shard.holdFrontierAt(drops ? Micros.NEVER : fromMicros);
      group.flush(shard.partition());
    }
  }

  private long paced(long micros) {
    return host.layout().settings().paced(micros);
  }
}
