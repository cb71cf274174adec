package io.tidemark.cli.use;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two runs that number their rows from sharing a prefix, since no receipt shows that an id
 * was used before. A run notes its prefix in the cluster as it begins, now and then, and as it
 * ends. Another may have that prefix meanwhile only if it is a repeat: its first event is the same,
 * and has a time of its own or that of {@code --sent}.
 *
 * <p>In an entry, {@code ids} names the run, {@code round} its file or else is 0, {@code events} is
 * a hash of its first event, {@code sent} is not 0 if it was given {@code --sent}, and {@code
 * saved} is not 0 once it has ended with no copy on its way.
 */
final class PrefixClaim implements AutoCloseable {
  /** The entries of one prefix, as {@link FileTable} gives those of a file. */
  interface Table {
    FileHistory read() throws IOException;

    FileHistory add(FileProgress entry) throws IOException;
  }

  private record Claim(FileProgress entry, Event first) {}

  private static final long ENDED = 1;
  private static final long ENDED_WITH_NOTHING_SAVED = 2;

  private final Table table;
  private final Settings settings;
  private final boolean hasSent;
  private final LongSupplier wallMicros;
  private final long run = new SecureRandom().nextLong() & FileProgress.MAX_VALUE;
  private final ScheduledExecutorService notes =
      Executors.newSingleThreadScheduledExecutor(
          work -> {
            var thread = new Thread(work, "prefix-claim");
            thread.setDaemon(true);
            return thread;
          });

  private volatile boolean isTaken;

  /** When the last note began that was saved, or never. */
  private volatile long notedAtMicros = Micros.NEVER;

  /** The note whose lapse has been waited for. */
  private long lapseMicros = Micros.NEVER;

  private final CompletableFuture<Boolean> firstTry = new CompletableFuture<>();
  private volatile String trouble = "No node has said so in time.";
  private @Nullable Claim claim;

  /** {@code wallMicros} must go on while the machine sleeps. */
  PrefixClaim(Table table, Settings settings, boolean hasSent, LongSupplier wallMicros) {
    this.table = table;
    this.settings = settings;
    this.hasSent = hasSent;
    this.wallMicros = wallMicros;
  }

  /**
   * False once another run is known to have the prefix. The first event waits for the cluster's
   * answer, unless it has a stamp, and so would grow late.
   */
  boolean admits(Event event) {
    return admits(event, 0);
  }

  /** The same for a file's first event. A run of the same file is a repeat too. */
  boolean admits(Event first, SentFile file) {
    return admits(first, 1 + Long.parseLong(file.sha256().substring(0, 12), 16));
  }

  private boolean admits(Event event, long file) {
    Claim own = claim;
    if (own == null) {
      var entry = entryOf(FileFingerprint.of(event), file, 0);
      var first = new Claim(entry, event);
      claim = first;
      notes.execute(() -> keep(first));
      if (event.stamp() == null) {
        awaitBriefly(firstTry);
      }
    } else if (event.stamp() == null) {
      renewIfLapsed(own);
    }
    return !isTaken;
  }

  private FileProgress entryOf(long firstEvent, long file, long ending) {
    return new FileProgress(firstEvent, run, file, 0, 0, hasSent ? 1 : 0, ending, 0);
  }

  boolean isTaken() {
    return isTaken;
  }

  private boolean hasAnswer() {
    return isTaken || notedAtMicros != Micros.NEVER;
  }

  /** As after a suspension. Another run may have the prefix half a horizon later. */
  private boolean hasLapsed() {
    return wallMicros.getAsLong() - notedAtMicros > 3 * settings.horizonMicros();
  }

  /** It waits once for each lapse, so that a stall stops no pipe. */
  private void renewIfLapsed(Claim own) {
    long lastMicros = notedAtMicros;
    if (hasLapsed() && lastMicros != lapseMicros) {
      lapseMicros = lastMicros;
      awaitBriefly(CompletableFuture.supplyAsync(() -> note(own), notes));
    }
  }

  private void keep(Claim own) {
    long pauseMicros = note(own) ? renewalMicros() : Math.min(renewalMicros(), Micros.SECOND);
    firstTry.complete(true);
    if (!isTaken && !notes.isShutdown()) {
      var unused = notes.schedule(() -> keep(own), pauseMicros, MICROSECONDS);
    }
  }

  /** Returns whether the cluster has answered. */
  private boolean note(Claim own) {
    long beganMicros = wallMicros.getAsLong();
    try {
      if (isTaken) {
        return true;
      } else if (hasAnswer() && !hasLapsed()) {
        table.add(own.entry());
      } else {
        // It reads first, so that a run which is refused stands in nobody's way.
        isTaken = !isFree(table.read(), own) || !isFree(table.add(own.entry()), own);
      }
      notedAtMicros = beganMicros;
      return true;
    } catch (IOException e) {
      trouble = String.valueOf(e.getMessage());
      return false;
    }
  }

  private long renewalMicros() {
    return settings.horizonMicros() / 2;
  }

  private boolean isFree(FileHistory known, Claim wanted) {
    FileProgress own = wanted.entry();
    Event first = wanted.first();
    boolean isTimed = hasSent || !FileSender.isUntimed(first);
    long fromMicros =
        first.stamp() == null
            ? known.nowMicros()
            : Math.min(known.nowMicros(), first.stamp().earliest());
    Map<Long, Long> endings =
        known.entries().stream()
            .map(FileHistory.Entry::progress)
            .collect(toMap(FileProgress::ids, FileProgress::saved, Math::max));
    for (FileHistory.Entry entry : known.entries()) {
      FileProgress other = entry.progress();
      long ending = endings.getOrDefault(other.ids(), 0L);
      // A run that was killed may have sent until its next note was due, and left copies on their
      // way.
      long lastCopyMicros =
          entry.timeMicros()
              + settings.maxUncertaintyMicros()
              + (ending == ENDED ? 0 : renewalMicros() + settings.horizonMicros());
      boolean isSameFile = own.round() != 0 && other.round() == own.round();
      // After a lapse, it is the other run that may be the repeat.
      boolean mayBeRepeat = isTimed || (hasAnswer() && other.sent() != 0);
      if (other.ids() != run
          && ending != ENDED_WITH_NOTHING_SAVED
          && !isSameFile
          && fromMicros <= lastCopyMicros + 2 * settings.horizonMicros()
          && !(mayBeRepeat && other.events() == own.events())) {
        return false;
      }
    }
    return true;
  }

  /**
   * For a run that sends no more. Gives the reason if the cluster has not said whose the prefix is,
   * at the start or after a lapse.
   *
   * @param isSettled whether no copy can be on its way
   */
  Optional<String> finish(boolean isSettled, boolean hasSaved) {
    Claim own = claim;
    if (own == null) {
      return Optional.empty();
    }
    awaitBriefly(firstTry);
    renewIfLapsed(own);
    if (hasAnswer() && !isTaken && isSettled) {
      long ending = hasSaved ? ENDED : ENDED_WITH_NOTHING_SAVED;
      awaitBriefly(CompletableFuture.supplyAsync(() -> noteEnd(own.entry(), ending), notes));
    }
    return isTaken || (hasAnswer() && !hasLapsed()) ? Optional.empty() : Optional.of(trouble);
  }

  /** Without this note, the prefix is only kept for longer. */
  private boolean noteEnd(FileProgress entry, long ending) {
    try {
      table.add(entryOf(entry.events(), entry.round(), ending));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static void awaitBriefly(CompletableFuture<Boolean> call) {
    call.completeOnTimeout(false, FileTable.TIMED_PATIENCE_SECONDS, SECONDS).join();
  }

  @Override
  public void close() {
    notes.shutdownNow();
  }
}
