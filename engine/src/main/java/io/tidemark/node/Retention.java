package io.tidemark.node;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@code keep}. A window is removed only when it is that old by the clock, and the cluster
 * has also run for that long since the window's finals were stored. What an unfinished window or a
 * repeat check needs is never removed.
 *
 * <p>A node that finds a window that old raises {@link RemovedBefore}, which ends the history on
 * all nodes. Each deletes its files only once its own count agrees.
 *
 * <p>Running time is counted even while {@code keep} is unset, so that setting it frees space at
 * once. The count is saved now and then, and fetched from peers, so that a node with a new disk
 * does not keep history twice as long.
 *
 * <p>It applies {@code keep_local} too. That loses nothing, so the clock is enough for it.
 */
final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);
  static final StateFile<HistoryAges> FILE =
      new StateFile<>("retention/ages", Format.AGES_FILE, HistoryAges::read, HistoryAges::writeTo);

  /** At most this part of {@code keep} passes between two saves. */
  private static final int SAVES_PER_KEEP = 32;

  /** What {@code keep} is applied to. */
  interface Target {
    /** The layout has every change of {@code keep} that is earlier than this. */
    long changesKnownBeforeMicros();

    /** That time, or an earlier one from which a view needs the events. */
    long neededFromMicros(long keptFromMicros);

    /** A removal that stored history shows, and that the nodes may have forgotten. */
    long foundRemovedBeforeMicros();

    void markRemovedBefore(long timeMicros);

    void deleteBefore(long timeMicros);
  }

  private final Host host;
  private final Clock clock;
  private final ClusterProgress progress;
  private final RemovedBefore removed;
  private final SharedKeep shared;
  private final Target target;
  private final LongConsumer keepLocalFrom;
  private final StateSaver<HistoryAges> saver;
  private final HistoryAges ages;
  private long tickedAtMicros;
  private long upMicros;
  private long saveAtUpMicros = 2 * Timing.REFRESH_MICROS;

  Retention(
      Host host,
      Clock clock,
      ClusterProgress progress,
      RemovedBefore removed,
      SharedKeep shared,
      Target target,
      LongConsumer keepLocalFrom) {
    this.keepLocalFrom = keepLocalFrom;
    this.host = host;
    this.clock = clock;
    this.progress = progress;
    this.removed = removed;
    this.shared = shared;
    this.target = target;
    saver = new StateSaver<>(host, FILE);
    ages = load(host.disk());
    long keepMicros = host.layout().settings().keepMicros();
    if (keepMicros != host.layout().founding().settings().keepMicros()) {
      LOG.info(
          "keep is {}, as `tidemark configure` has set it. The cluster file's value does not count.",
          Micros.format(keepMicros));
    }

    tickedAtMicros = host.loop().nowMicros();
    host.loop().every(Timing.REFRESH_MICROS, this::tick);
  }

  private long savePeriodMicros() {
    long keep = host.layout().settings().keepMicros();
    return keep == 0
        ? Timing.BACKGROUND_MICROS
        : Math.min(Timing.BACKGROUND_MICROS, keep / SAVES_PER_KEEP);
  }

  /** A message is either a peer's request for our ages, or its answer to ours. */
  void receive(int from, WireReader in) {
    if (in.bool()) {
      WireWriter answer = MessageTopic.RETENTION.message().bool(false);
      host.network().send(from, shared.writeTo(ages.writeTo(answer)));
    } else {
      // The ages are counted from the last tick, so that the next does not add time twice.
      count();
      ages.merge(in, true);
      shared.merge(in);
    }
  }

  private void tick() {
    count();

    if (upMicros >= saveAtUpMicros) {
      // Often at first, so that a node which keeps restarting still counts most of its time.
      saveAtUpMicros = upMicros + Math.min(upMicros, savePeriodMicros());
      saver.save(ages);
      askPeers();
    }
    Settings settings = host.layout().settings();
    if (host.coldStore().isPresent()) {
      long oldestLocal =
          Math.min(
              clock.passedMicros() - settings.cold().keepLocalMicros(),
              progress.storedBeforeMicros());
      keepLocalFrom.accept(
          oldestLocal > 0 ? oldestLocal - settings.recomputeMicros() : Micros.BEGINNING);
    }
    long expiredMicros = shared.isInForce() ? expiredBeforeMicros(settings) : Micros.BEGINNING;
    removed.advance(Math.max(expiredMicros, target.foundRemovedBeforeMicros()));
    if (removed.micros() > Micros.BEGINNING) {
      target.markRemovedBefore(removed.micros());
      if (expiredMicros > Micros.BEGINNING) {
        deleteBefore(Math.min(expiredMicros, removed.micros()), settings);
      }
    }
  }

  private void deleteBefore(long timeMicros, Settings settings) {
    long neededFromMicros = progress.storedBeforeMicros() - settings.recomputeMicros();
    if (timeMicros > neededFromMicros) {
      throw new IllegalStateException(
          "History before %d would be deleted, though windows that are not stored need it from %d."
              .formatted(timeMicros, neededFromMicros));
    }
    target.deleteBefore(timeMicros);
  }

  /**
   * The present is no later than the changes are known, so a node that is cut off can't go on with
   * a {@code keep} that has since been raised.
   */
  private long expiredBeforeMicros(Settings settings) {
    long presentMicros = Math.min(clock.passedMicros(), target.changesKnownBeforeMicros());
    long oldestKept =
        Math.min(settings.keptFrom(presentMicros), ages.olderThan(settings.keepMicros()));
    oldestKept = Math.min(oldestKept, progress.storedBeforeMicros());
    return oldestKept > 0
        ? target.neededFromMicros(oldestKept - settings.recomputeMicros())
        : Micros.BEGINNING;
  }

  /** A late tick counts as a short one: neither a pause nor a leap of this clock is running. */
  private void count() {
    long now = host.loop().nowMicros();
    long elapsed = Math.min(now - tickedAtMicros, 2 * Timing.REFRESH_MICROS);
    tickedAtMicros = now;
    upMicros += elapsed;
    ages.advance(elapsed, progress.storedBeforeMicros());
  }

  private void askPeers() {
    for (int peer : host.layout().holders(host.self())) {
      if (peer != host.self()) {
        host.network().send(peer, MessageTopic.RETENTION.message().bool(true));
      }
    }
  }

  /** Peers know the ages too, so not even a disk that can't read the file stops a start. */
  private static HistoryAges load(Disk disk) {
    try {
      return FILE.read(disk).orElseGet(HistoryAges::new);
    } catch (IOException | DiskUnavailableException e) {
      LOG.warn(
          "Can't read {}, so peers must tell how old the history is: {}",
          FILE.path(),
          e.toString());
      return new HistoryAges();
    }
  }
}
