package io.tidemark.owner;

import io.tidemark.host.Counters;
import io.tidemark.host.Milestone;
import io.tidemark.owner.answers.Desk;
import io.tidemark.owner.answers.Question;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.ledger.Housekeeper;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Once;
import io.tidemark.owner.ledger.Recovery;
import io.tidemark.owner.ledger.Scrubber;
import io.tidemark.owner.ledger.Sealer;
import io.tidemark.owner.ledger.Station;
import io.tidemark.owner.ledger.Usage;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.List;

/**
 * Computes one partition, on that partition's loop: copies in, answers out.
 *
 * <p>An exact shard follows the frontier, and stores its finals. A preview has no frontier, so
 * nothing in it is ever final; it forgets old windows instead.
 */
final class Shard {
  /** Events that follow one another in an array. */
  record Run(byte[] bytes, int offset, int length) {}

  /** {@code owedBytes} is work that the shard must get through before it is given more. */
  record Report(
      Usage usage,
      long owedBytes,
      long workedBefore,
      long finalBefore,
      long syncedBefore,
      long oldest) {}

  /** Called on the shard's loop. */
  interface Listener {
    void opened(int partition, long from);

    void took(long bytes);

    void reported(int partition, Report report);

    void damaged(int partition, DamagedException damage);
  }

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
  private boolean reportDue;
  private boolean closed;

  /** {@code incarnation} is a random number that tells this shard's tokens from any other's. */
  Shard(Station station, Listener listener, long incarnation) {
    this.station = station;
    this.listener = listener;
    this.incarnation = incarnation;
    this.jobs = new Jobs(station, this::damaged);
    this.writer = new ArchiveWriter(station.host.disk(), station.settings, station.partition);
  }

  /** Goes on from the archive, without what it holds from {@code damagedFrom} on. */
  void openExact(long damagedFrom, long idBudget) {
    Recovery recovery = new Recovery(station, writer, idBudget);
    jobs.run(
        Jobs.Line.WRITE,
        () -> recovery.run(damagedFrom),
        recovered -> {
          sealer = new Sealer(recovered, jobs, station.loop, writer, this::advance);
          housekeeper = new Housekeeper(recovered, jobs, station, writer);
          scrubber = new Scrubber(recovered, jobs, station.loop, this::damaged);
          open(recovered, recovered.frontier());
          scrubber.beginPass();
        });
  }

  void openPreview(long from) {
    open(new Ledger(station.settings, station.partition), from);
  }

  private void open(Ledger opened, long from) {
    ledger = opened;
    fedBefore = from;
    Counters counters = sealer == null ? new Counters() : station.host.counters();
    once =
        new Once(
            ledger,
            (reading, done) -> jobs.read(Jobs.Line.CONFIRM, reading, done),
            counters,
            this::advance);
    desk = new Desk(station, ledger, jobs, incarnation, this::damaged);
    report();
    listener.opened(station.partition, from);
  }

  /** Takes events, after which all before {@code frontier} have come, or in a preview are old. */
  void deliver(List<Run> runs, long frontier, Usage nodeUsage) {
    if (closed) {
      return;
    }
    take(runs);
    this.nodeUsage = nodeUsage;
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
    if (ledger.totalsFinalBefore() > totalsFinalBefore) {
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
        station.partition,
        new Report(
            usage,
            owed,
            exact ? sealer.workedBefore() : Micros.NEVER,
            ledger.finalBefore(),
            exact ? sealer.syncedBefore() : Micros.BEGINNING,
            ledger.oldest()));
  }

  void ask(Question question) {
    if (desk == null || closed) {
      question.answer(Desk.CATCHING_UP);
    } else {
      desk.take(question);
    }
  }

  /** The lanes no longer have all events before {@code time}. */
  void missesEventsBefore(long time) {
    if (time > fedBefore) {
      ledger.removeBefore(ledger.reach.firstWholeWindow(time));
    }
  }

  void removeBefore(long time) {
    if (ledger != null) {
      ledger.removeBefore(Math.min(station.settings.windowOf(time), ledger.storedBefore()));
    }
  }

  private void damaged(DamagedException damage) {
    listener.damaged(station.partition, damage);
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
