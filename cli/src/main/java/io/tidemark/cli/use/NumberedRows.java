package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.history.Hash;
import io.tidemark.query.Answer;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows of a pipe whose ids are their numbers. Each run numbers from 1, so another with
 * the same prefix may have used an id, and a node's receipt does not say so. A row is therefore
 * reported as saved only once its owner has shown that the copy which counts is that row. No row
 * waits for a look-up before it is sent, since one with its own time would grow late.
 */
final class NumberedRows implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final int AT_ONCE = 4_000;
  private static final long PAUSE_MILLIS = 500;

  /** Finds the copy that counts for one near that time, or else for the newest. */
  interface LookUp {
    CompletableFuture<Answer> find(Event event, @Nullable Long nearMicros);
  }

  /** A row, and the times between which the client has given it a {@code sent}. */
  private record Sent(Event event, long fromMicros, long untilMicros) {}

  private final Function<Event, CompletableFuture<Receipt>> send;
  private final LookUp owners;
  private final boolean isRepeat;
  private final Duration patience;
  private final Semaphore room = new Semaphore(AT_ONCE);
  private final ExecutorService asker = Executors.newSingleThreadExecutor();

  /** {@code isRepeat} says that the user has given {@code --sent}. */
  NumberedRows(
      Function<Event, CompletableFuture<Receipt>> send,
      LookUp owners,
      boolean isRepeat,
      Duration patience) {
    this.send = send;
    this.owners = owners;
    this.isRepeat = isRepeat;
    this.patience = patience;
  }

  /**
   * For a token that may not look up: the same event, with a hash of it in its id. A repeat gets
   * the same id, and a row that differs gets another.
   */
  static Event withHashInId(Event event) {
    var out = new WireWriter();
    FileFingerprint.writeIdentity(event, out);
    FileFingerprint.writeContent(event, out);
    String hash =
        "-" + HexFormat.of().formatHex(Hash.sha256().digest(out.toBytes()), 0, Long.BYTES);
    int kept = Math.min(event.id().length(), Event.MAX_NAME_LENGTH - hash.length());
    return new Event(
        event.id().substring(0, kept) + hash,
        event.key(),
        event.kind(),
        event.amount(),
        event.device(),
        event.sent(),
        event.stamp(),
        event.fields());
  }

  CompletableFuture<Receipt> send(Event event) {
    // With an earlier stamp, it would count in the other row's place, and hide that one.
    CompletableFuture<Boolean> findsOther =
        event.stamp() == null
            ? CompletableFuture.completedFuture(false)
            : ask(event, null, deadlineNanos())
                .thenApply(old -> old.isPresent() && !isEqual(old.get(), event));
    long fromMicros = nowMicros();
    CompletableFuture<Receipt> receipt = send.apply(event);
    var row = new Sent(event, fromMicros, nowMicros());
    return receipt.thenCompose(
        first ->
            first instanceof Receipt.Saved saved
                ? confirm(row, saved, deadlineNanos())
                    .thenCombine(
                        findsOther,
                        (last, other) ->
                            other && last instanceof Receipt.Saved ? displaces(event) : last)
                : receipt);
  }

  private CompletableFuture<Receipt> confirm(Sent row, Receipt.Saved saved, long untilNanos) {
    return ask(row.event(), saved.stamp().earliest(), untilNanos)
        .thenCompose(
            copy -> {
              if (copy.isPresent()) {
                return CompletableFuture.completedFuture(
                    isOf(row, saved.stamp(), copy.get()) ? saved : taken(row.event()));
              } else if (System.nanoTime() - untilNanos >= 0) {
                return CompletableFuture.completedFuture(
                    new Receipt.Unknown(
                        "It is saved, but no owner can say whether another run has used its id."));
              }
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, PAUSE_MILLIS, TimeUnit.MILLISECONDS)
                  .thenCompose(due -> confirm(row, saved, untilNanos));
            });
  }

  /** Equal rows without times are two payments, unless the user says that they are one. */
  private boolean isOf(Sent row, Stamp saved, Event copy) {
    if (!isEqual(copy, row.event())) {
      return false;
    } else if (isRepeat || !FileSender.isUntimed(row.event()) || saved.equals(copy.stamp())) {
      return true;
    }
    // The client may have sent it to several nodes.
    long sent = requireNonNull(copy.sent());
    return row.fromMicros() <= sent && sent <= row.untilMicros();
  }

  private static boolean isEqual(Event copy, Event row) {
    return copy.amount() == row.amount()
        && Objects.equals(copy.device(), row.device())
        && copy.fields().equals(row.fields())
        && (row.sent() == null || row.sent().equals(copy.sent()))
        && (row.stamp() == null || row.stamp().equals(copy.stamp()));
  }

  private static Receipt taken(Event event) {
    return new Receipt.Refused(
        Refusal.MALFORMED,
        "Another run has used the id '%s', so this row does not count. Unless it is a repeat, send it with another --id-prefix."
            .formatted(event.id()));
  }

  private static Receipt displaces(Event event) {
    return new Receipt.Unknown(
        "Another run has used the id '%s' for a later row. Only one of the two counts: look it up, and send the other with another --id-prefix."
            .formatted(event.id()));
  }

  /** The copy that counts, if an owner shows one in time. */
  private CompletableFuture<Optional<Event>> ask(
      Event event, @Nullable Long nearMicros, long untilNanos) {
    return CompletableFuture.supplyAsync(
            () -> {
              if (System.nanoTime() - untilNanos >= 0) {
                return CompletableFuture.completedFuture(Optional.<Event>empty());
              }
              room.acquireUninterruptibly();
              return owners
                  .find(event, nearMicros)
                  .whenComplete((any, failure) -> room.release())
                  .thenApply(
                      answer ->
                          answer instanceof Answer.Found found
                              ? Optional.of(found.event())
                              : Optional.<Event>empty());
            },
            asker)
        .thenCompose(Function.identity());
  }

  private long deadlineNanos() {
    return System.nanoTime() + patience.toNanos();
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  @Override
  public void close() {
    asker.shutdown();
  }
}
