package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two runs that number their rows from sharing ids, since no receipt shows that an id was
 * used before. See journal/leases-on-prefixes.md.
 *
 * <p>A row goes out only under a lease, which bounds the stamps that its copies can get. A run
 * saves the lease's end in the cluster, and then reads the others' ends. So of two runs at least
 * one sees the other, and keeps its rows two horizons after that one's. Nodes save a copy only
 * within a horizon of its {@code sent}, so no pause of this process can carry a row past the end.
 *
 * <p>In an entry, {@code ids} names the run, {@code round} its file or else is 0, {@code events} is
 * a hash of its first row, and {@code sent} is 1 if that has a time, or else {@code --sent} or 0.
 * {@code to} is the end of a lease, or 0 to release all of the run's.
 */
final class PrefixClaim implements AutoCloseable {
  private static final String UNCONFIRMED =
      "No node could say whether another run has just used this --id-prefix. ";
  private static final String AHEAD =
      "The row's time, or this machine's clock, is over a horizon ahead of the cluster.";
  private static final String TAKEN =
      "Another run has just used this --id-prefix, so these rows would pass for its repeats. Give them another, or repeat that run from its first row with --sent.";

  /** The entries of one prefix, as {@link FileTable} gives those of a file. */
  interface Table {
    FileHistory read() throws IOException;

    FileHistory add(FileProgress entry) throws IOException;
  }

  /** The row as it may go out, unless there is a refusal. */
  record Verdict(Event row, Receipt.@Nullable Refused refusal) {}

  /**
   * Copies may begin after {@code afterMicros}, and up to {@code untilMicros}.
   *
   * @param nowMicros what the cluster's clocks had passed when it said so
   */
  private record Lease(long afterMicros, long untilMicros, long nowMicros) {}

  /** The cluster's time in an answer, and this machine's from before it asked. */
  private record Reading(long clusterMicros, long wallMicros) {}

  private static final long RETRY_NANOS = 200_000_000;

  private final Table table;
  private final Settings settings;
  private final Duration patience;
  private final LongSupplier wallMicros;
  private final long run = new SecureRandom().nextLong() & FileProgress.MAX_VALUE;

  /** Makes all calls to the table. */
  private final ScheduledExecutorService caller =
      Executors.newSingleThreadScheduledExecutor(
          work -> {
            var thread = new Thread(work, "prefix-claim");
            thread.setDaemon(true);
            return thread;
          });

  private volatile FileProgress identity = new FileProgress(0, run, 0, 0, 0, 0, 0, 0);
  private volatile Lease lease = new Lease(0, 0, 0);
  private volatile @Nullable Reading reading;

  private volatile String trouble = "Is a lane stalled?";

  /** A row has waited in vain, so the next ones don't wait until the cluster has answered. */
  private volatile boolean hasGivenUp;

  private volatile boolean hasLeased;
  private volatile boolean hasAdmitted;
  private long askedAtMicros;
  private boolean isAhead;
  private boolean isIdentified;
  private boolean isTaken;

  /** It only lets other runs in sooner, so it is waited for briefly, and only at the end. */
  private CompletableFuture<?> lastNote = CompletableFuture.completedFuture(null);

  /** {@code patience} is how long a row waits for a lease. */
  PrefixClaim(Table table, Settings settings, Duration patience, LongSupplier wallMicros) {
    this.table = table;
    this.settings = settings;
    this.patience = patience;
    this.wallMicros = wallMicros;
  }

  /** Takes a lease before the first row is known, which would grow late while it waited. */
  void leaseAhead() {
    isAhead = true;
    startRenewing(0);
  }

  /**
   * Names the input by its first row, and ignores later calls. It is a repeat of any run of the
   * same file, and of one with an equal first row if that has a time or comes with {@code --sent}.
   */
  void identify(Event first, @Nullable Long sent, @Nullable SentFile file) {
    if (isIdentified) {
      return;
    }
    isIdentified = true;
    long ofFile = file == null ? 0 : 1 + Long.parseLong(file.sha256().substring(0, 12), 16);
    long repeats = !FileSender.isUntimed(first) ? 1 : requireNonNullElse(sent, 0L);
    identity = new FileProgress(FileFingerprint.of(first), run, ofFile, 0, 0, repeats, 0, 0);
    if (!isAhead) {
      startRenewing(Micros.SECOND);
    } else if (hasLeased) {
      lastNote = CompletableFuture.supplyAsync(() -> ask(0), caller);
    }
  }

  private void startRenewing(long delayMicros) {
    long tickMicros = Math.min(Micros.SECOND, renewalMicros());
    var unused =
        caller.scheduleWithFixedDelay(this::renewIfDue, delayMicros, tickMicros, MICROSECONDS);
  }

  /** Waits for a lease if there is none for the row. One without a time is given the present. */
  Verdict admit(Event row) {
    long beganNanos = System.nanoTime();
    while (!isTaken) {
      Event timed = FileSender.isUntimed(row) ? row.withSent(wallMicros.getAsLong()) : row;
      if (isCovered(timed, lease)) {
        hasAdmitted = true;
        return new Verdict(timed, null);
      } else if (isFarAhead(timed)) {
        return refused(row, Refusal.IN_THE_FUTURE, AHEAD);
      }
      Duration left = patience.minusNanos(System.nanoTime() - beganNanos);
      if (hasGivenUp || left.isNegative()) {
        hasGivenUp = true;
        return refused(row, Refusal.UNAVAILABLE, UNCONFIRMED + trouble);
      }
      Optional<Lease> fresh =
          CompletableFuture.supplyAsync(() -> ask(timeOf(timed)), caller)
              .completeOnTimeout(Optional.empty(), left.toMillis(), MILLISECONDS)
              .join();
      if (fresh.isEmpty()) {
        LockSupport.parkNanos(RETRY_NANOS);
      } else if (isTakenFor(timed, fresh.get())) {
        isTaken = true;
      } else if (!isCovered(timed, fresh.get())) {
        return refused(row, Refusal.IN_THE_FUTURE, AHEAD);
      }
    }
    return refused(row, Refusal.MALFORMED, TAKEN);
  }

  /** Whether a row was refused because another run has the prefix. All later ones are too. */
  boolean isTaken() {
    return isTaken;
  }

  private static Verdict refused(Event row, Refusal refusal, String detail) {
    return new Verdict(row, new Receipt.Refused(refusal, detail));
  }

  private boolean isCovered(Event row, Lease by) {
    long slackMicros = row.stamp() == null ? settings.horizonMicros() : 0;
    return !isTakenFor(row, by) && timeOf(row) <= by.untilMicros() - slackMicros;
  }

  /** No node saves a row that is past the horizon, so its age says nothing about the prefix. */
  private boolean isTakenFor(Event row, Lease by) {
    boolean isSavedAtItsStamp =
        row.stamp() != null && timeOf(row) >= by.nowMicros() - settings.horizonMicros();
    return (isSavedAtItsStamp ? timeOf(row) : by.nowMicros()) <= by.afterMicros();
  }

  /** By the last answer, so that an input in the wrong time zone costs no call for each row. */
  private boolean isFarAhead(Event row) {
    Reading last = reading;
    if (last == null) {
      return false;
    }
    long sinceMicros = wallMicros.getAsLong() - last.wallMicros();
    return sinceMicros >= 0
        && timeOf(row) > last.clusterMicros() + sinceMicros + settings.horizonMicros();
  }

  private static long timeOf(Event row) {
    return row.stamp() == null ? requireNonNull(row.sent()) : row.stamp().earliest();
  }

  private long renewalMicros() {
    return settings.horizonMicros() / 4;
  }

  /** So that rows seldom wait, and an idle pipe keeps its prefix. */
  private void renewIfDue() {
    if (hasGivenUp || Math.abs(wallMicros.getAsLong() - askedAtMicros) >= renewalMicros()) {
      var unused = ask(0);
    }
  }

  /** Asks for a lease that covers rows up to that time or the present, and a while longer. */
  private Optional<Lease> ask(long rowMicros) {
    try {
      long beganMicros = wallMicros.getAsLong();
      // It reads first, so that a run which is refused stands in nobody's way.
      FileHistory known = table.read();
      reading = new Reading(known.nowMicros(), beganMicros);
      Lease fresh = leaseIn(known, 0);
      askedAtMicros = wallMicros.getAsLong();
      // Nodes refuse a time beyond this, and the table would not keep a lease for it long enough.
      long limitMicros = known.nowMicros() + settings.horizonMicros();
      if (fresh.nowMicros() > fresh.afterMicros() && rowMicros <= limitMicros) {
        long fromMicros =
            Math.min(limitMicros, Math.max(known.nowMicros(), Math.max(rowMicros, askedAtMicros)));
        long untilMicros = fromMicros + settings.horizonMicros() + 3 * renewalMicros();
        hasLeased = true;
        fresh = leaseIn(table.add(entryUntil(untilMicros)), untilMicros);
        lease = fresh;
      }
      hasGivenUp = false;
      return Optional.of(fresh);
    } catch (IOException e) {
      trouble = String.valueOf(e.getMessage());
      return Optional.empty();
    }
  }

  private Lease leaseIn(FileHistory known, long untilMicros) {
    Set<List<?>> harmless =
        known.entries().stream()
            .filter(entry -> entry.progress().to() == 0 || isSameInput(entry.progress()))
            .map(PrefixClaim::runOf)
            .collect(toSet());
    long afterMicros =
        known.entries().stream()
            .filter(entry -> !harmless.contains(runOf(entry)))
            .map(FileHistory.Entry::progress)
            .mapToLong(other -> other.to() + 2 * settings.horizonMicros())
            .max()
            .orElse(Micros.BEGINNING);
    return new Lease(
        afterMicros, untilMicros, known.nowMicros() - 2 * settings.maxUncertaintyMicros());
  }

  /** With its token, so that no other can release its leases. */
  private static List<?> runOf(FileHistory.Entry entry) {
    return List.of(entry.token(), entry.progress().ids());
  }

  private boolean isSameInput(FileProgress other) {
    FileProgress own = identity;
    return other.ids() == run
        || (own.round() != 0 && other.round() == own.round())
        || repeats(own, other)
        || (hasAdmitted && repeats(other, own));
  }

  /** A job that gives each run the present as its {@code --sent} repeats nothing. */
  private static boolean repeats(FileProgress later, FileProgress earlier) {
    return later.events() == earlier.events()
        && later.sent() != 0
        && (earlier.sent() == 0 || later.sent() <= earlier.sent());
  }

  private FileProgress entryUntil(long untilMicros) {
    FileProgress own = identity;
    return new FileProgress(own.events(), run, own.round(), 0, untilMicros, own.sent(), 0, 0);
  }

  /** For a run that has surely saved nothing, and sends no more. Its prefix is free at once. */
  void release() {
    if (hasLeased) {
      lastNote = CompletableFuture.runAsync(this::noteRelease, caller);
    }
  }

  private void noteRelease() {
    try {
      table.add(entryUntil(0));
    } catch (IOException e) {
      // The prefix then stays taken until the lease has run out.
    }
  }

  @Override
  public void close() {
    lastNote.completeOnTimeout(null, FileTable.TIMED_PATIENCE_SECONDS, SECONDS).join();
    caller.shutdownNow();
  }
}
