package io.tidemark.owner;

import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Milestone;
import io.tidemark.owner.answers.Desk;
import io.tidemark.owner.answers.Question;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Excerpt;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.ledger.Housekeeper;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Once;
import io.tidemark.owner.ledger.Recovery;
import io.tidemark.owner.ledger.Scrubber;
import io.tidemark.owner.ledger.Sealer;
import io.tidemark.owner.ledger.Snapshot;
import io.tidemark.owner.ledger.Station;
import io.tidemark.owner.ledger.Usage;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one partition, on that partition's loop: copies in, answers out.
 *
 * <p>An exact shard follows the frontier, and stores its finals. A preview has no frontier, so
 * nothing in it is ever final; it forgets old windows instead.
 */
final class Shard {
  /** Events that follow one another in an array. */
  record Run(byte[] bytes, int offset, int length) {}

  /**
   * How a shard stands.
   *
   * @param owedBytes work that the shard must get through before it is given more
   * @param fillableBefore the gaps before this are ready to be filled
   */
  record Report(
      Usage usage,
      long owedBytes,
      long workedBefore,
      long storedBefore,
      long syncedBefore,
      long oldest,
      Gaps gaps,
      long fillableBefore) {
    static final Report NONE =
        new Report(
            Usage.NONE,
            0,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Gaps.NONE,
            Micros.BEGINNING);
  }

  /** Called on the shard's loop. */
  interface Listener {
    void opened(long from);

    void took(long bytes);

    void reported(Report report);

    /** The shard can't go on, and must be made again without the archive from there on. */
    void damaged(DamagedException damage);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

  private static final long REPORT_MICROS = 100 * Micros.MILLI;
  private static final int SHORT_RUN_BYTES = 2048;

  private final Station station;
  private final Listener listener;
  private final Jobs jobs;
  private final ArchiveWriter writer;
  private final long incarnation;
  private final Writer shortRuns = new Writer();
  private Ledger ledger;
  private Once once;
  private Desk desk;
  private Sealer sealer;
  private Housekeeper housekeeper;
  private Scrubber scrubber;
  private Usage nodeUsage = Usage.NONE;
  private long fedBefore;
  private long storeBy = Micros.BEGINNING;
  private boolean current;
  private boolean reportDue;
  private boolean closed;

  /** {@code incarnation} is a random number that tells this shard's tokens from any other's. */
  Shard(Station station, Listener listener, long incarnation) {
    this.station = station;
    this.listener = listener;
    this.incarnation = incarnation;
    this.jobs = new Jobs(station, this::damaged);
    this.writer = new ArchiveWriter(station.host.disk(), station.settings, station.folder);
  }

  /**
   * Goes on from the archive, without what it holds from {@code damagedFrom} on. It may leave out
   * the windows before {@code neededFrom}.
   */
  void openExact(long damagedFrom, long neededFrom, long idBudget) {
    Recovery recovery = new Recovery(station, writer, idBudget);
    jobs.run(
        Jobs.Line.WRITE,
        () -> recovery.run(damagedFrom, neededFrom),
        recovered -> {
          sealer = new Sealer(recovered, jobs, station.loop, writer, this::advance);
          housekeeper = new Housekeeper(recovered, jobs, station, writer);
          scrubber = new Scrubber(recovered, jobs, station.loop, this::damaged);
          sealer.storeBy(storeBy);
          open(recovered, recovered.frontier());
          scrubber.beginPass();
        });
  }

  /** Has the windows before {@code time} stored without delay. Call it before opening. */
  void storeBy(long time) {
    storeBy = time;
  }

  void openPreview(long from) {
    open(new Ledger(station.settings, station.partition, station.host.tableHash()), from);
  }

  private void open(Ledger opened, long from) {
    ledger = opened;
    fedBefore = from;
    Counters counters =
        sealer == null || station.folder.isScratch() ? new Counters() : station.host.counters();
    once =
        new Once(
            ledger,
            (reading, done) -> jobs.read(Jobs.Line.CONFIRM, reading, done),
            counters,
            this::advance);
    desk = new Desk(station, ledger, jobs, incarnation, this::damaged);
    report();
    listener.opened(from);
  }

  /** Takes events, after which all before {@code frontier} have come, or in a preview are old. */
  void deliver(List<Run> runs, long frontier, Usage nodeUsage, boolean current) {
    if (closed) {
      return;
    }
    take(runs);
    this.nodeUsage = nodeUsage;
    this.current = current;
    fedBefore = Math.max(fedBefore, frontier);
    advance();
  }

  /** Joins short runs first, so that the cache misses of many events can overlap. */
  private void take(List<Run> runs) {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.length();
      if (run.length() > SHORT_RUN_BYTES) {
        once.take(run.bytes(), run.offset(), run.length(), fedBefore);
      } else if (shortRuns.raw(run.bytes(), run.offset(), run.length()).size()
          > 8 * SHORT_RUN_BYTES) {
        takeShortRuns();
      }
    }
    if (bytes > 0) {
      takeShortRuns();
      station.host.counters().add(Counter.EVENT_BYTES_COMPUTED, bytes);
      listener.took(bytes);
    }
  }

  private void takeShortRuns() {
    once.take(shortRuns.array(), 0, shortRuns.size(), fedBefore);
    shortRuns.clear();
  }

  private void advance() {
    if (closed) {
      return;
    }
    long totalsFinalBefore = ledger.totalsFinalBefore();
    if (sealer == null) {
      ledger.expireBefore(station.settings.windowOf(fedBefore));
    } else {
      ledger.settleBefore(Math.min(fedBefore, once.settledBefore()));
      sealer.advance();
    }
    desk.wake();
    if (current && ledger.totalsFinalBefore() > totalsFinalBefore) {
      station.host.reached(Milestone.COMPUTED, ledger.totalsFinalBefore());
    }
    if (!reportDue) {
      reportDue = true;
      station.loop.schedule(REPORT_MICROS, this::report);
    }
  }

  private void report() {
    reportDue = false;
    if (closed) {
      return;
    }
    boolean exact = sealer != null;
    if (exact) {
      housekeeper.tidy(nodeUsage);
    }
    Usage usage = Housekeeper.usageOf(ledger);
    boolean behind =
        exact
            && sealer.isBusy()
            && ledger.totalsFinalBefore() - ledger.storedBefore() > 2 * station.settings.window();
    long owed =
        once.doubtBytes()
            + (behind && nodeUsage.unfinished() > station.host.memoryBudget() / 4
                ? usage.unfinished()
                : 0);
    listener.reported(
        new Report(
            usage,
            owed,
            exact ? sealer.workedBefore() : Micros.NEVER,
            ledger.storedBefore(),
            exact ? sealer.syncedBefore() : Micros.BEGINNING,
            ledger.oldest(),
            ledger.gaps(),
            ledger.fillableBefore()));
  }

  void ask(Question question) {
    if (desk == null || closed) {
      question.answer(Desk.CATCHING_UP);
    } else {
      desk.take(question);
    }
  }

  /**
   * Reads a snapshot of the windows from {@code fromMicros} on, in a job. Gaps and damage make the
   * outcome empty; the scrubber finds the damage for itself.
   */
  <T> void readSnapshot(long fromMicros, Snapshot.Reading<T> reading, Consumer<Optional<T>> done) {
    if (!closed) {
      Snapshot snapshot = new Snapshot(ledger, incarnation, fromMicros, fedBefore);
      jobs.tryToRead(
          Jobs.Line.SNAPSHOT,
          archive -> reading.from(snapshot, archive),
          done,
          damage -> done.accept(Optional.empty()),
          error -> done.accept(Optional.empty()));
    }
  }

  /** The lanes no longer have all events before {@code time}. */
  void missesEventsBefore(long time) {
    if (time > fedBefore) {
      ledger.missEventsBefore(time);
      // This saves the gap, ahead of the seals that would else be taken for damage after a crash.
      report();
    }
  }

  void removeBefore(long time) {
    if (ledger != null) {
      ledger.removeBefore(Math.min(station.settings.windowOf(time), ledger.storedBefore()));
    }
  }

  /**
   * Stores windows from another archive, and then reports. {@code done} gets null if the disk would
   * not take them.
   */
  void copyIn(Excerpt excerpt, Consumer<ArchiveWriter.Copied> done) {
    if (!closed) {
      jobs.run(
          Jobs.Line.WRITE,
          () -> writer.copyIn(excerpt),
          copied -> {
            if (copied != null) {
              copied.filled().forEach(ledger::fill);
            }
            report();
            done.accept(copied);
          });
    }
  }

  /** Damage to what the ledger still relies on takes a rebuild. Older damage is only a gap. */
  private void damaged(DamagedException damage) {
    if (damage.window() >= ledger.expiredBefore()) {
      listener.damaged(damage);
    } else if (damage.until() > ledger.neededFrom() && !ledger.gaps().contains(damage.window())) {
      LOG.error("{} It will be copied from another owner, or computed again.", damage.getMessage());
      station.host.counters().add(Counter.ARCHIVE_REBUILDS, 1);
      ledger.lose(damage.window(), Math.min(damage.until(), ledger.expiredBefore()));
      report();
    }
  }

  void close() {
    closed = true;
    jobs.close();
    if (scrubber != null) {
      scrubber.stop();
    }
    if (desk != null) {
      desk.close();
    }
    jobs.run(
        Jobs.Line.WRITE,
        () -> {
          writer.close();
          return writer;
        },
        closedWriter -> {});
  }
}
