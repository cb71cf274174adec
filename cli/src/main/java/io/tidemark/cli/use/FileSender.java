package io.tidemark.cli.use;

import io.tidemark.cli.use.CheckedFile.Row;
import io.tidemark.cli.use.FileHistory.Entry;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.ingest.Holds;
import io.tidemark.input.InputRow;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one checked file so that each of its events counts once, however often it is interrupted or
 * repeated. See journal/sending-a-file-once.md.
 *
 * <p>It goes in parts, each with a fresh {@code sent}, which the cluster is told first. If another
 * run's copies of a part might count beside this one's, their events are looked up, and only the
 * missing ones are sent.
 */
final class FileSender {
  /** The user is told to come back later, rather than kept waiting for longer. */
  static final long LONGEST_WAIT_MICROS = 120 * Micros.SECOND;

  private static final int FIRST_PART = 10_000;
  private static final int LEAST_PART = 1_000;
  private static final int LARGEST_PART = 100_000;
  private static final int MAX_CLAIMS = 3;

  /**
   * What all files of one command share.
   *
   * @param sent the user's choice, or null for the present
   */
  record Context(
      Settings settings,
      FileTable table,
      EarlierCopies earlier,
      Function<Event, CompletableFuture<Receipt>> send,
      Outbox outbox,
      SendReport report,
      PrintWriter err,
      boolean again,
      @Nullable Long sent) {}

  /** The file is not sent any further, for the reason in the message. */
  private static final class Stopped extends Exception {
    Stopped(String why) {
      super(why);
    }
  }

  private final Context context;
  private final TimedFiles timed;
  private final SentFile file;
  private FileHistory history = FileHistory.NONE;
  private long heardAtNanos;
  private boolean isTracked;
  private boolean hasClaimed;
  private long round;
  private long losses;

  /** Once events go out, these two are the outbox's thread's. */
  private boolean owesNote;

  private boolean mayHaveSaved;

  /** An earlier run has saved the events before this one. */
  private long skipBefore;

  /** All events before this one are saved. The outbox's thread moves it. */
  private final AtomicLong savedBefore = new AtomicLong();

  private FileSender(Context context, TimedFiles timed, SentFile file) {
    this.context = context;
    this.timed = timed;
    this.file = file;
  }

  /** Sends nothing unless all files may be sent, and no more once one has stopped. */
  static void sendAll(Context context, List<SentFile> files, CheckedFile.Events events)
      throws IOException {
    try (var timed = new TimedFiles(context.table(), files)) {
      List<FileSender> senders =
          files.stream().map(file -> new FileSender(context, timed, file)).toList();
      try {
        for (FileSender sender : senders) {
          sender.prepare();
        }
        for (FileSender sender : senders) {
          sender.send(events);
        }
      } catch (Stopped e) {
        context.outbox().drain();
        context.err().println(e.getMessage());
      } finally {
        context.outbox().drain();
        timed.awaitNotes(
            (file, why) ->
                context
                    .err()
                    .printf(
                        "%s could not be noted, so a run with other options would count it twice. %s%n",
                        file.name(), why.getMessage()));
      }
    }
  }

  /** Learns what the cluster knows of the file, and sends nothing. */
  private void prepare() throws Stopped {
    if (!file.needsSent()) {
      prepareTimed();
      return;
    }
    isTracked = true;
    try {
      hear(context.table().read(file));
    } catch (IOException e) {
      giveUpTracking(e);
      return;
    }
    round = history.roundFor(file, context.again());
    losses = history.losses();
    requireSameOptions();
    // With --sent, a repeat gets its receipts again.
    skipBefore = context.sent() == null ? history.savedBefore(file, round) : 0;
    if (skipBefore == file.count()) {
      Entry first =
          history.of(file, round).stream().filter(history::isOwn).findFirst().orElseThrow();
      say(
          "was sent %s, so it is not sent now. To count it once more, add --again."
              .formatted(when(first)));
    } else if (!history.of(file, round).isEmpty()) {
      Entry first = history.of(file, round).get(0);
      say(
          (history.isOwn(first)
                  ? "was begun %s. What was saved then counts once."
                  : "may have been sent %s. What is saved counts once, and the rest is sent now.")
              .formatted(when(first)));
    }
    if (skipBefore < file.count()) {
      awaitFreeIds();
    }
  }

  /**
   * Events with their own times count once however often they are sent, so such a file needs no
   * claims, and goes out even if no node can tell what it knows. But other options make other
   * events of the same bytes, so the cluster is asked, and is told once any may have been saved.
   */
  private void prepareTimed() throws Stopped {
    try {
      hear(timed.historyOf(file));
    } catch (IOException e) {
      say(
          "is sent, though the cluster can't tell whether it was sent with other options. %s"
              .formatted(e.getMessage()));
      owesNote = true;
      return;
    }
    boolean isKnown =
        history.entries().stream().anyMatch(one -> one.progress().events() == file.events());
    if (isKnown && context.again()) {
      throw stopped(
          "has events with their own times, so they can't count once more. To save any that are missing, leave out --again.");
    }
    round = history.roundFor(file, context.again());
    requireSameOptions();
    awaitFreeIds();
    owesNote = !isKnown;
  }

  private void noteIfOwed() {
    if (owesNote && mayHaveSaved) {
      owesNote = false;
      FileProgress whole = progress(0, file.count(), clusterMicros());
      if (history.equals(FileHistory.NONE)) {
        timed.noteIfNew(file, whole);
      } else {
        timed.note(file, whole);
      }
    }
  }

  /** Takes just this file's rows. */
  private void send(CheckedFile.Events events) throws IOException, Stopped {
    if (file.needsSent()) {
      // Its first part must not wait behind the events of timed files.
      context.outbox().drain();
    }
    int partSize = FIRST_PART;
    for (long from = 0; from < file.count(); ) {
      long beganNanos = System.nanoTime();
      boolean isSkipped = from < skipBefore;
      long to = Math.min(from + partSize, isSkipped ? skipBefore : file.count());
      List<List<Row>> part = events.next((int) (to - from));
      sendPart(from, part, isSkipped);
      from = to;
      // A part must be saved within a horizon of its claim, also behind the one before it.
      boolean wasQuick =
          (System.nanoTime() - beganNanos) / 1_000 < context.settings().horizonMicros() / 16;
      partSize =
          Math.max(LEAST_PART, Math.min(LARGEST_PART, wasQuick ? 2 * partSize : partSize / 2));
      if (!wasQuick) {
        context.outbox().drain();
      }
      context.outbox().inTurn(this::noteIfOwed);
    }
    if (!file.needsSent()) {
      return;
    }
    context.outbox().drain();
    if (isTracked && savedBefore.get() > history.savedBefore(file, round)) {
      try {
        hear(context.table().add(file, progress(savedBefore.get(), savedBefore.get(), 0)));
      } catch (IOException e) {
        say(
            "could not be noted as saved, so a repeat will look its events up. %s"
                .formatted(e.getMessage()));
      }
    }
  }

  private void sendPart(long from, List<List<Row>> part, boolean isSkipped) throws Stopped {
    Map<Integer, Stamp> found = new HashMap<>();
    Long sent = isSkipped || !isTracked ? context.sent() : claim(from, part, found);
    for (int i = 0; i < part.size(); i++) {
      List<Row> rows = part.get(i);
      long number = from + i;
      Stamp earlier = found.get(i);
      if (isSkipped || earlier != null) {
        rows.forEach(
            row -> context.outbox().inTurn(() -> context.report().addEarlier(row, earlier)));
        context.outbox().inTurn(() -> savedBefore.compareAndSet(number, number + 1));
        continue;
      }
      Event event = eventOf(rows);
      var receipt =
          context.send().apply(sent != null && isUntimed(event) ? event.withSent(sent) : event);
      if (isUntimed(event)) {
        context.report().noteSent(sent != null ? sent : nowMicros());
      }
      rows.forEach(row -> context.outbox().add(row, receipt));
      context
          .outbox()
          .inTurn(
              () -> {
                Receipt outcome = receipt.isCompletedExceptionally() ? null : receipt.join();
                if (!(outcome instanceof Receipt.Refused)) {
                  mayHaveSaved = true;
                }
                if (outcome instanceof Receipt.Saved) {
                  savedBefore.compareAndSet(number, number + 1);
                }
              });
    }
  }

  /**
   * Returns the {@code sent} under which the part may go out, but for the events that it puts into
   * {@code found}.
   */
  private @Nullable Long claim(long from, List<List<Row>> part, Map<Integer, Stamp> found)
      throws Stopped {
    long to = from + part.size();
    Set<FileProgress> settled = new HashSet<>();
    for (int tries = 0; tries < MAX_CLAIMS; tries++) {
      // A claim that is never used would only be one more for others to look up.
      Entry planned = new Entry(clusterMicros(), "", progress(from, to, nextSent()));
      for (Entry rival : history.rivalsOf(planned, file, context.settings())) {
        settle(rival, settled, from, part, found);
      }
      if (found.size() == part.size()) {
        return context.sent();
      }
      requireTrustedRound();
      FileProgress own = progress(from, to, nextSent());
      if (own.sent() > clusterMicros() + context.settings().horizonMicros()) {
        // Later runs could rule its copies out only once that time has come.
        throw stopped(
            "is not sent: --sent, or this machine's clock, is over a horizon ahead of the cluster.");
      }
      try {
        hear(context.table().add(file, own));
      } catch (IOException e) {
        giveUpTracking(e);
        return context.sent();
      }
      if (!hasClaimed) {
        requireSameOptions();
        hasClaimed = true;
      }
      Entry saved =
          history.entries().stream()
              .filter(one -> one.progress().equals(own))
              .findFirst()
              .orElseThrow();
      List<Entry> rivals = history.rivalsOf(saved, file, context.settings());
      if (rivals.stream().map(Entry::progress).allMatch(settled::contains)) {
        return own.sent();
      }
      settled.add(own);
      for (Entry rival : rivals) {
        settle(rival, settled, from, part, found);
      }
    }
    throw stopped("is being sent by another run. Send it again once that has ended.");
  }

  private void settle(
      Entry rival,
      Set<FileProgress> settled,
      long from,
      List<List<Row>> part,
      Map<Integer, Stamp> found)
      throws Stopped {
    FileProgress theirs = rival.progress();
    if (!settled.add(theirs)) {
      return;
    }
    List<Integer> open =
        IntStream.range(0, part.size())
            .filter(i -> theirs.from() <= from + i && from + i < theirs.to())
            .filter(i -> !found.containsKey(i) && isUntimed(eventOf(part.get(i))))
            .boxed()
            .toList();
    List<Event> events = new ArrayList<>();
    open.forEach(i -> events.add(eventOf(part.get(i))));
    if (!open.isEmpty()) {
      say(
          "has %s events that another run may have saved. Looking them up."
              .formatted(TextFormats.count(open.size())));
    }
    try {
      List<Optional<Event>> copies = context.earlier().find(events, theirs.sent());
      for (int i = 0; i < open.size(); i++) {
        Event copy = copies.get(i).orElse(null);
        if (copy == null) {
          continue;
        } else if (!history.isOwn(rival)
            && !history.isOfRound(copy, events.get(i), file, round, context.settings())) {
          throw stopped(
              "is said to have been sent %s, but what is saved as '%s' is not of that run. If the file does not count yet, add --again."
                  .formatted(when(rival), copy.id()));
        }
        found.put(open.get(i), copy.savedStamp());
      }
    } catch (IOException e) {
      throw stopped(
          "may have been saved in part %s, and its events can't be looked up. %s"
              .formatted(when(rival), e.getMessage()));
    }
  }

  private void requireSameOptions() throws Stopped {
    Optional<Entry> other = history.withOtherOptions(file, round);
    if (other.isPresent() && !context.again()) {
      throw stopped(
          "was sent %s, with options that made other events of it. Those stay. To count these as well, add --again."
              .formatted(when(other.get())));
    }
  }

  private void requireTrustedRound() throws Stopped {
    Optional<Entry> outside = history.outsideOf(file, round);
    if (outside.isPresent() && !context.again()) {
      throw stopped(
          "was sent %s, and is said to have been begun again %s. Only that token can finish its run, so no more of it is sent. To count it once more, add --again."
              .formatted(when(outside.get()), when(history.of(file, round).get(0))));
    }
  }

  private void awaitFreeIds() throws Stopped {
    long freeMicros = history.idsFreeFromMicros(file, round, context.settings());
    if (freeMicros <= clusterMicros()) {
      return;
    }
    String why = "has ids that would count as repeats until " + TextFormats.instant(freeMicros);
    if (freeMicros - clusterMicros() > LONGEST_WAIT_MICROS) {
      throw stopped(
          "%s. Send it then, or give it other ids with --id-prefix TEXT --ignore id."
              .formatted(why));
    }
    say("%s. Waiting for that.".formatted(why));
    while (clusterMicros() < freeMicros) {
      LockSupport.parkNanos((freeMicros - clusterMicros()) * 1_000);
    }
  }

  /** Only the user's word lets a file go out that the cluster can't account for. */
  private void giveUpTracking(IOException why) throws Stopped {
    if (!context.again() || hasClaimed) {
      boolean isBegun = hasClaimed || !history.entries().isEmpty();
      throw stopped(
          isBegun
              ? "is not sent any further, since the cluster can't note that. %s\nLater, send it without --again."
                  .formatted(why.getMessage())
              : "is not sent, since the cluster can't tell that it is new, or can't note it. %s\nTry later, or add --again if you know that it is new."
                  .formatted(why.getMessage()));
    }
    isTracked = false;
    context.report().noteUnremembered();
    say(
        "is sent, but the cluster can't note that, so a plain repeat would count twice. %s"
            .formatted(why.getMessage()));
  }

  private FileProgress progress(long from, long to, long sent) {
    return new FileProgress(
        file.events(), file.ids(), round, from, to, sent, savedBefore.get(), losses);
  }

  private void hear(FileHistory newest) {
    history = newest;
    heardAtNanos = System.nanoTime();
  }

  private long clusterMicros() {
    return history.nowMicros() == 0
        ? nowMicros()
        : history.nowMicros() + (System.nanoTime() - heardAtNanos) / 1_000;
  }

  private long nextSent() {
    Long chosen = context.sent();
    return chosen != null ? chosen : nowMicros();
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  private static Event eventOf(List<Row> rows) {
    return ((InputRow.Sound) rows.get(0).content()).event();
  }

  static boolean isUntimed(Event event) {
    return event.sent() == null && event.stamp() == null;
  }

  private static String when(Entry entry) {
    String time = "at " + TextFormats.instant(entry.timeMicros());
    return entry.token().equals(Holds.NO_TOKEN)
        ? time
        : time + " by the token '" + entry.token() + "'";
  }

  private void say(String what) {
    context.err().println(file.name() + " " + what);
    context.err().flush();
  }

  private Stopped stopped(String why) {
    return new Stopped(file.name() + " " + why);
  }
}
