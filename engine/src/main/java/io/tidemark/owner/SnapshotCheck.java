package io.tidemark.owner;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.DigestRequest;
import io.tidemark.owner.state.Snapshot;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the digest of what a shard has copied with that of a third node, the <em>checker</em>,
 * one stretch of time after another. If no checker answers, the source is trusted. Used on the
 * node's loop.
 */
final class SnapshotCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCheck.class);

  /** A checker is given up after so many failures in a row. */
  private static final int ATTEMPTS = 2;

  private record Asked(int checker, int source, DigestRequest request, long atMicros) {}

  private final Host host;
  private final OtherOwners others;
  private final ShardHandle shard;
  private final Runnable onProgress;
  private final Int2IntOpenHashMap failures = new Int2IntOpenHashMap();
  private long checkedBeforeMicros;
  private @Nullable Asked asked;
  private boolean comparing;
  private boolean hasMismatch;

  SnapshotCheck(
      Host host, OtherOwners others, ShardHandle shard, long fromMicros, Runnable onProgress) {
    this.host = host;
    this.others = others;
    this.shard = shard;
    this.onProgress = onProgress;
    checkedBeforeMicros = fromMicros;
  }

  long checkedBeforeMicros() {
    return checkedBeforeMicros;
  }

  /** Whether two nodes have different events, so that the shard may have been given wrong ones. */
  boolean hasMismatch() {
    return hasMismatch;
  }

  /** No result will rest on the earlier events. */
  void skipTo(long timeMicros) {
    checkedBeforeMicros = Math.max(checkedBeforeMicros, timeMicros);
    asked = null;
  }

  /**
   * Goes on towards a time before which the shard has been passed every copy.
   *
   * @param copyingMicros how long the copy has run. A long one has large windows, which take longer
   *     to digest
   */
  void advance(long untilMicros, int source, long copyingMicros) {
    long now = host.loop().nowMicros();
    long timeoutMicros = host.layout().settings().paced(Timing.REFRESH_MICROS) + copyingMicros / 4;
    if (asked != null && now - asked.atMicros() > timeoutMicros << failures.get(asked.checker())) {
      failures.addTo(asked.checker(), 1);
      asked = null;
    }
    if (asked != null || comparing || hasMismatch || checkedBeforeMicros >= untilMicros) {
      return;
    }
    Optional<Integer> checker =
        others.snapshotSources(shard.partition()).stream()
            .filter(node -> node != source && failures.get((int) node) < ATTEMPTS)
            .findFirst();
    if (checker.isEmpty()) {
      checkedBeforeMicros = untilMicros;
      return;
    }
    var request = new DigestRequest(host.random().nextLong(), checkedBeforeMicros, untilMicros);
    asked = new Asked(checker.get(), source, request, now);
    host.network().send(checker.get(), request.toMessage(shard.partition()));
  }

  void take(DigestReply reply) {
    Asked answered = asked;
    if (answered == null || reply.id() != answered.request().id()) {
      return;
    }
    asked = null;
    long from = checkedBeforeMicros;
    Snapshot.Digest theirs = reply.digest().orElse(null);
    if (theirs == null || theirs.untilMicros() > answered.request().untilMicros()) {
      failures.put(answered.checker(), ATTEMPTS);
    } else if (theirs.untilMicros() <= from) {
      // Its frontier is behind the source's, perhaps only by a moment.
      failures.addTo(answered.checker(), 1);
    } else {
      failures.remove(answered.checker());
      comparing = true;
      shard.readDigest(
          from,
          theirs.untilMicros(),
          (own, archive) -> own.digestOfAll(archive, from, theirs.untilMicros(), reply.id()),
          own -> {
            comparing = false;
            if (from == checkedBeforeMicros) {
              compare(answered, theirs, own);
            }
            onProgress.run();
          });
    }
  }

  private void compare(Asked answered, Snapshot.Digest theirs, Optional<Snapshot.Digest> own) {
    if (own.isEmpty()) {
      failures.put(answered.checker(), ATTEMPTS);
    } else if (own.get().equals(theirs)) {
      checkedBeforeMicros = theirs.untilMicros();
    } else {
      hasMismatch = true;
      host.counters().add(Counter.DIGEST_MISMATCHES, 1);
      LOG.error(
          "The events of partition {} from {} up to {} differ between {} and {}, so this node reads them from the lanes. Run 'tidemark audit'.",
          shard.partition(),
          Math.max(0, checkedBeforeMicros),
          theirs.untilMicros(),
          host.layout().cluster().name(answered.source()),
          host.layout().cluster().name(answered.checker()));
    }
  }
}
