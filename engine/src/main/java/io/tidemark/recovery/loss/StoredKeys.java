package io.tidemark.recovery.loss;

import io.tidemark.cluster.Proposal;
import io.tidemark.history.ClusterTimes;
import io.tidemark.history.cold.ClusterNews;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.KeyTableObjects;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.OperationKeys;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link OperationKeys} in the cold store, and brings them back. The record of a loss
 * passes over the lanes as far as the store's description knows the changes, and after a restore no
 * node has the keys of that time. Use it on the node's loop.
 */
public final class StoredKeys {
  private static final Logger LOG = LoggerFactory.getLogger(StoredKeys.class);

  private final Host host;
  private final ChangeLog changes;
  private final LossRecords records;
  private final ColdStore store;
  private final KeyTableObjects own;

  /** The table as of its newest use, so that an upload need not copy it again. */
  private List<Proposal> table = List.of();

  private long warnAtMicros = Micros.BEGINNING;

  private StoredKeys(Host host, ChangeLog changes, LossRecords records, ColdStore store) {
    this.host = host;
    this.changes = changes;
    this.records = records;
    this.store = store;
    own = new KeyTableObjects(store);
  }

  /**
   * Call it once the changes have recalled the records.
   *
   * @param identity that of the cluster under those records
   * @param startedMicros as {@link ClusterTimes#startedMicros}
   */
  public static void start(
      Host host,
      ChangeLog changes,
      LossRecords records,
      ColdStore store,
      IntSupplier identity,
      LongSupplier startedMicros) {
    var keys = new StoredKeys(host, changes, records, store);
    store.takeNewsFrom(() -> keys.news(startedMicros.getAsLong()));
    if (changes.awaitsKeys()) {
      changes.awaitStoredKeys();
      keys.fetch(host.worker("stored-keys", host.loop()), identity);
    }
  }

  private ClusterNews news(long startedMicros) {
    long beforeMicros = changes.knownWithKeysBeforeMicros();
    var times = new ClusterTimes(startedMicros, beforeMicros);
    long newestMicros = changes.keys().newestBefore(beforeMicros);
    if (newestMicros == Micros.BEGINNING) {
      return ClusterNews.withoutKeys(times);
    }
    if (table.isEmpty() || table.get(table.size() - 1).timeMicros() != newestMicros) {
      table = changes.keys().before(beforeMicros);
    }
    List<Proposal> uses = table;
    return new ClusterNews(times, () -> own.ensure(newestMicros, () -> encode(uses)));
  }

  private static byte[] encode(List<Proposal> uses) {
    return new WireWriter().list(uses, (to, one) -> one.writeTo(to)).toBytes();
  }

  /** Tries until the store answers, or a peer has sent the keys. */
  private void fetch(Worker worker, IntSupplier identity) {
    int ownIdentity = identity.getAsInt();
    worker.attempt(
        () -> readAll(ownIdentity),
        changes::takeStoredKeys,
        failure -> {
          if (changes.awaitsKeys()) {
            warn(failure.getMessage());
            host.loop().schedule(Timing.REFRESH_MICROS, () -> fetch(worker, identity));
          }
        });
  }

  private void warn(@Nullable String why) {
    if (host.loop().nowMicros() >= warnAtMicros) {
      warnAtMicros = host.loop().nowMicros() + Timing.GIVE_UP_MICROS;
      LOG.warn(
          "This node refuses files and scripts until it has read which ones were sent. {}", why);
    }
  }

  /** A parent may have run on, and what it has done since is not this cluster's. It blocks. */
  private List<Proposal> readAll(int identity) {
    List<Proposal> uses = new ArrayList<>(read(identity, Micros.NEVER));
    records.forks().forEach(fork -> uses.addAll(read(fork.parent(), fork.atMicros())));
    return uses;
  }

  private List<Proposal> read(int identity, long beforeMicros) {
    return new KeyTableObjects(store.of(identity))
        .newest(in -> in.list(Proposal::read)).orElse(List.of()).stream()
            .filter(use -> use.timeMicros() < beforeMicros)
            .toList();
  }
}
