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
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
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

  private record Found(List<Proposal> uses, boolean isGivenUp) {}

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
    long newestMicros = changes.keys().newestBefore(beforeMicros);
    var times = new ClusterTimes(startedMicros, beforeMicros, newestMicros);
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

  /** Tries until the store or a peer has given the keys, or an operator has given them up. */
  private void fetch(Worker worker, IntSupplier identity) {
    int ownIdentity = identity.getAsInt();
    OptionalLong missing = changes.missingKeyMicros();
    worker.attempt(
        () -> new Found(readAll(ownIdentity), isGivenUp(ownIdentity, missing)),
        found -> {
          changes.takeStoredKeys(found.uses);
          if (found.isGivenUp) {
            changes.stopMissingKey();
          }
          if (changes.missingKeyMicros().isPresent()) {
            host.loop().schedule(Timing.EXPIRY_MICROS, () -> fetchIfStillMissing(worker, identity));
          }
        },
        failure -> {
          if (changes.awaitsKeys()) {
            warn(failure.getMessage());
            host.loop().schedule(Timing.REFRESH_MICROS, () -> fetch(worker, identity));
          }
        });
  }

  /** A peer's backup may have been newer than the store. */
  private void fetchIfStillMissing(Worker worker, IntSupplier identity) {
    changes
        .missingKeyMicros()
        .ifPresent(
            micros -> {
              warn(tablesOf(identity.getAsInt()).describeLackOf(micros));
              fetch(worker, identity);
            });
  }

  /** It blocks. An operator's word lasts through later restores. */
  private boolean isGivenUp(int identity, OptionalLong useMicros) {
    return useMicros.isPresent()
        && Stream.concat(Stream.of(identity), records.forks().stream().map(Fork::parent))
            .anyMatch(one -> tablesOf(one).isGivenUp(useMicros.getAsLong()));
  }

  private KeyTableObjects tablesOf(int identity) {
    return new KeyTableObjects(store.of(identity));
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
    return tablesOf(identity).newest(in -> in.list(Proposal::read)).orElse(List.of()).stream()
        .filter(use -> use.timeMicros() < beforeMicros)
        .toList();
  }
}
